# A rollback that deleted files by name lost the unchanged ones

**Found by.** A test of [the guard for copies that the library leaves out](replaced_folder_loses_unchanged_file.md).

**Cause.** That guard looked only at the deletion of folders.

**Fix.** A file's own deletion is refused too, if the two answers were about different revisions. At one revision it passes, since programs often look twice before they delete.

**Test.** `a_replaced_folder_keeps_a_file_that_is_copied_onto_itself`.

**Cost.** With releases 1.9 to 2.8, a program that compares a branch's file with another revision's, and deletes it within ten seconds under a title of its own, is refused.
