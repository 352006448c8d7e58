# A folder could not be deleted just after its file had been copied elsewhere

**Found by.** A test of [the guard for copies that the library leaves out](replaced_folder_loses_unchanged_file.md).

**How it showed.** After `copy_files` to an archive, or a copy to a branch that had the file, `delete_folder` got a 412.

**Cause.** The library itself asks twice about such a source. The cookie outlived requests for other repositories, and did not say which revision had been asked about first.

**Fix.** One cookie serves all repositories, and any commit ends it. It counts only for the branch that was asked about first, and never for a commit with the title that `delete_folder` or `delete_file` gives.

**Test.** The end of `a_replaced_folder_keeps_a_file_that_is_copied_onto_itself`.
