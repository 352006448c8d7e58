# A commit with a purged file was sent after the switch

**How it showed.** A cell was slow while a commit noted its purged inline file. Meanwhile the repository switched, `verify` passed and the legacy hub froze. The commit was sent there all the same, and hung.

**Found by.** A tester of the fix for [held commits](held_commit_misses_purge.md), which caused it. No release had it.

**Cause.** That fix moved the look for purges behind the last look for a switch.

**Fix.** A commit that has purged files looks for the switch once more.

**Test.** `a_commit_is_not_sent_if_the_switch_comes_while_it_notes_a_purged_file`.

**Cost.** One more read for such a commit.
