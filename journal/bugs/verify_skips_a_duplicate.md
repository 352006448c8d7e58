# `verify` does not read back a duplicate whose source is deleted

This bug is open.

**How it shows.** An owner renames a switched repository in the only way there is, by a duplicate and a deletion. One of its objects is then lost. `verify` says that
the legacy hub can be turned off, although that has the only sound copy of the file. `tessera check --read-data` does notice the damage, and the guide says to run it first.

**Found by.** A tester of the operator's commands, together with [the files of a deleted branch](verify_skips_files_of_deleted_branch.md).

**Cause.** A round has a job for each name that the hub has. The deleted source has nothing to compare, and the duplicate was made here, so it has no job.

**Why it is open.** Two fixes were worked out, and neither was built. Nothing records what a repository is a duplicate of, so the first must read every repository that was made here.
Damage to a file that the hub never had would then keep the hub on, and nothing could be copied again. The second finds the duplicates by their commits' ids. That takes a scan of all commits
in each round, and a new kind of job that names both repositories, which is a change of a stored format.

**Test.** `verify_skips_a_duplicate.py`, which is expected to fail.
