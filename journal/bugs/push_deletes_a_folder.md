# A file took the place of a folder

**How it showed.** Before the switch, `tessera push` of a file to a folder's path succeeded, and the folder was gone
from the branch. On the plain stand-in hub the same commit left a tree that could not be imported.

**Found by.** The review of 89b5310.

**Cause.** Only the catalog refused a path that would be both a file and a folder. A forwarded commit was not checked,
and git puts the one in the other's place.

**Fix.** Before a commit is forwarded, the gateway asks what is at its paths and above them, and refuses as the catalog
would. The plain stand-in refuses such a commit too. A file that the commit puts and then deletes counts as well, and a
branch that the hub denies is taken for empty only if the repository has no commit. Two commits that were under way at
once [could at first still clash](racing_push_deletes_a_folder.md).

**Test.** `a_file_never_takes_the_place_of_a_folder_unless_that_is_deleted`,
`a_branch_that_the_hub_denies_is_not_taken_to_have_no_folders` and
`the_plain_hub_refuses_a_path_that_would_be_both_a_file_and_a_folder`.

**Cost.** One more request to the legacy hub for each 500 paths of a commit, so a push before the start makes ten and
not nine. In the simulation, whose hub refuses full names, a push before the switch waits 20 ms longer, and the limit for
whole files in `pushes_and_migrated_files_keep_to_their_calls` was raised by as much.
