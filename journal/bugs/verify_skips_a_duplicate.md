# `verify` did not read back a duplicate whose source is deleted

**Closed.** [`verify` reads every root](../verify-reads-every-root.md). The rest of this page is from while it was open.

**How it showed.** An owner renames a switched repository in the only way there is, by a duplicate and a deletion. One of its objects is then lost. `verify` said that
the legacy hub could be turned off, although that had the only sound copy of the file. `tessera check --read-data` did notice the damage.

**Found by.** A tester of the operator's commands, together with [the files of a deleted branch](verify_skips_files_of_deleted_branch.md).

**Cause.** A round has a job for each name that the hub has. The deleted source had nothing to compare, and the duplicate was made here, so it had no job.

**Fix.** The source's job looks among its owner's repositories for those that have the hub's head. It reads back the files that they hold of the hub's commits, and copies a damaged one again (`migration/src/report/duplicates.rs`).
A tester of that showed the same for a file that is purged in the source alone, so the job of a source that has had a purge looks too.

**What remains.** Another owner's duplicate is not found, nor one that lacks the hub's head, nor a duplicate's uncommitted objects. Nothing records what a repository is a duplicate of, so that would take a search of
every repository for each deleted one, which was not built. The guide says to run `check --read-data` before the hub is turned off.

**Cost.** For each repository that was deleted after its switch or has had a purge, a round lists its owner's repositories, and asks the hub once about each commit that a duplicate has from there. Not measured.
