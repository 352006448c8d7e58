# During an upgrade, `lfs-files` left out the path of a file that version 0.1 had committed

**How it showed.** A node of version 0.1 committed a file to a repository that a newer node had made. Once the file lay deep in the history it was
listed without a path, and looked unused.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The repository was marked as indexed from its start, and version 0.1 keeps no index.

**Fix.** That mark is not believed in a store that a gateway of version 0.1 has ever served (`catalog/src/first_release.rs`).

**Test.** `a_file_that_version_0_1_committed_to_a_newer_repository_has_its_path`, which writes the records as that version leaves them.

**Cost.** In such a store, a page with a file that was never committed walks the whole history, as it does for that version's own repositories. This
was not measured.
