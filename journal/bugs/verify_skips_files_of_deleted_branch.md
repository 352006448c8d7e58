# `verify` did not read back the inline files of a deleted branch

**How it showed.** A text file was committed to a branch through a gateway, and the branch was deleted before the switch. The commit was imported, and served by its id.
Then the file's object was lost. `verify` said that the legacy hub could be turned off, although that had the only copy, and the file then got a 500.

**Found by.** A tester of the operator's commands.

**Cause.** It read the files of the commits that the hub's refs reach, and the hub's list of large files. An inline file of any other commit is in neither.

**Fix.** It also goes through the other stored commits, and reads the inline files of each that the hub has (`report/unreferenced_files.rs`). A damaged one is copied again.
A commit that the hub falsely denies in that run is left out, as one that was made here is. [A duplicate's files](verify_skips_a_duplicate.md) have a page of their own.

**Test.** `verify_reads_back_an_inline_file_that_only_a_deleted_branch_had`.

**Cost.** A scan of each repository's commits. One request to the hub for each such commit, and for the first of each line of commits that was made here. It was not measured.
