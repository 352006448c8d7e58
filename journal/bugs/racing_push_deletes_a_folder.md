# Of two commits at once, a file takes the place of a folder

**How it showed.** Before the switch, a commit of the file `runs` was on its way to a legacy hub that is real git, and
another commit made `runs/a`. Both succeeded, and `runs/a` was gone from the branch. It is still in the history.

**Cause.** [The gateway's look](push_deletes_a_folder.md) and the commit are two requests.

**Fix.** None yet, and none has been tried. The hub's only condition is `parentCommit`. Every forwarded commit could name
the head that was looked at, and look again after a 412, as a private repository's commits do before the start. Writers
of one branch would then take turns.

**Test.** `a_file_does_not_take_the_place_of_a_folder_that_is_made_meanwhile`, which is expected to fail.

**Cost.** None.
