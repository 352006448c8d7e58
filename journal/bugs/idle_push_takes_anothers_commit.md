# A push took a hidden commit with its title for its own

**How it showed.** A job pushed a folder with the same message every time. A stale replica of the legacy hub hid its last push, and its next commit got one 503. It said "Up to date", and its file was not on the branch.

**Found by.** A tester of the fix for [a push that was committed twice](push_of_returned_file_commits_twice.md), which caused it. No release had it.

**Cause.** A commit that only confirms its parent holds the smallest file alone. Once such commits were looked for in the history, that file and the title were all that was compared.

**Fix.** Such a commit is not looked for, as before. To compare all of the push's files was not enough, as a second tester showed: a hidden commit that leaves them alone matches too.
A commit that brings files back is still looked for, by all of the push's files. Before the switch, [a match leaves it in doubt](returning_push_takes_a_hidden_commit.md).

**Test.** `a_push_does_not_take_a_hidden_commit_with_its_title_for_its_own`.

**Cost.** If the commit that is found lacks one of the push's files, the push says that its own is in doubt.
