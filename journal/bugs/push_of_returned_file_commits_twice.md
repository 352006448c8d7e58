# A push of a purged file was committed twice

**How it showed.** All that a `tessera push` had to do was to bring back a purged file. The reply to its commit was lost, and Bob overwrote the file. The push committed again, put the older version back, and succeeded.

**Found by.** A tester of the clients and connectors.

**Cause.** A commit that is sent with `unless_unchanged` may move the branch, but it was not remembered as unanswered, so the next attempt did not look for it.

**Fix.** It is remembered like any other (`client/src/push/commit.rs`), unless it [only confirms its parent](idle_push_takes_anothers_commit.md).

**Test.** `a_purged_file_is_not_pushed_over_a_later_one_although_the_answer_was_lost` in `lab/scenarios/tests/transfers/trouble.rs`.

**Cost.** If such a reply is lost and the history cannot tell what happened, the push now says that its commit is in doubt, as any other does.
