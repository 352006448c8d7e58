# `verify` published a commit that had been refused

Such a commit is [no longer refused](restore_shows_refused_commit.md), which has replaced the fix below, its model and its first test.

**How it showed.** A commit landed on the legacy hub after the switch. Its gateway tried it again here, and refused it: with a 412, since a
rival had moved the branch, or with a 404, since the branch was gone. `verify` then kept it on a `legacy-` branch, which anyone could read.

**Found by.** The review of 89b5310.

**Cause.** The gateway recorded only a commit that it had applied anew. Any other looked like one whose gateway had died.

**Fix.** Before it gives any refusal of such a commit, the gateway records that. `verify` then leaves the commit out, so it cannot be read by its
id either, and says so in a note. `verify` writes the same record before it imports a late commit, and the first to write decides. A gateway that
comes second answers with a 503 that calls the outcome unknown. To keep that rare, `verify` waits up to 5 s for a gateway that has had the hub's
answer. If someone who bypasses the gateways builds on the refused commit, theirs is still kept, with all its history.
`models/late.pml` has the rule.

**Test.** `verify_does_not_publish_a_commit_that_was_refused` and `a_commit_that_verify_has_published_is_not_called_refused`.

**Cost.** A new table, `late-commit`, with a record for each refused commit and each late head. `verify` makes one more scan for each
repository. A refusal by an earlier release has no record, and is still published. This was not measured.
