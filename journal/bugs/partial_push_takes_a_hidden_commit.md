# A push took a hidden commit with its title and its new files for its own

**How it showed.** A stale replica of the legacy hub hid a commit with the push's title. That commit had the one file that the stale parent lacked, and changed another of the push's files.
After one 503 the push exited with 0, and the branch had the wrong version of that other file. 89b5310 does the same.

**Found by.** A tester of [the fix for its sibling](returning_push_takes_a_hidden_commit.md). The work on this one found two more. After the switch, a rival's commit could be taken in the same way.
And if a replica showed preupload a repository with no commit, the push was not told that the rest may be stale too, and said "Up to date" of an older head.

**Cause.** An unanswered commit was known by its parent, its title and the files that it sent. That says nothing of the push's other files, nor, if the parent was stale, of when the commit was made.

**Fix.** A commit that is found counts only if it has every file of the push, and its parent cannot have been stale. Any other match leaves the push in doubt: it neither succeeds nor commits again
(`client/src/push/commit.rs`). Preupload also says `mayBeStale` of a repository that seems to have no commit. So before the switch, a push succeeds only on the answer to a commit that names its parent.

**Test.** `nor_does_one_whose_new_files_a_hidden_commit_has`, `a_push_does_not_take_a_rivals_commit_that_changes_another_of_its_files` and
`a_push_is_warned_that_a_repository_with_no_commit_may_be_a_stale_one` in `lab/scenarios/tests/migration/pushing.rs`.

**Cost.** Before the switch, every push whose commit is made but not answered says that it is in doubt, where it used to succeed. After the switch, so does one of whose files any has been purged since.
