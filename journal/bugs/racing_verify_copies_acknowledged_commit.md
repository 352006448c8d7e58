# A `verify` that raced a switch copied an acknowledged commit to a branch

**How it showed.** A commit landed on the legacy hub after the switch, and was applied anew. A `verify` that ran in between had already given the
hub's commit a `legacy-` branch, which stayed.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The gateway can mark the commit only once it has made it again, and until then it looks like one whose gateway has died.

**Fix.** `verify` [waits a little for that gateway](refused_commit_is_published.md). If the gateway is slower still, each side writes first and
then looks at what the other wrote, and whichever sees both the mark and the branch deletes the branch. It stays if anyone has moved it.

**Test.** `a_commit_that_is_applied_anew_loses_the_branch_that_verify_gave_it`.

**Cost.** One more read for a commit that is applied anew. While its gateway is stalled, the branch can be seen.
