# The API took a file under `.gitmodules/`

**Found by.** A test of git, as a lead.

**Cause.** That name was refused only for links. Git's check of a repository fails on a folder too, and so does a server that checks what is pushed to it.

**Fix.** A commit by the API cannot put a file there. One that is there already can be deleted.

**Test.** `no_commit_makes_a_folder_that_gits_check_takes_for_its_list_of_submodules`, which failed before the fix.

**Cost.** None.
