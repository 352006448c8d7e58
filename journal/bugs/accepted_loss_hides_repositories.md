# After an accepted loss, repositories were missing from their owners' listings for good

**How it showed.** One of two etcd groups came back from old disks, the operator followed the runbook, and everyone pushed again. Every file read and `check` passed, but some repositories were never listed under their owners.

**Found by.** A tester of the operator's tools.

**Cause.** A name enters its owner's index once, before its first record. The record had survived in one group, and the entry was lost with the other.

**Fix.** A takeover that follows `accept-loss` in a store of several groups enters every name again, under its owner and under its legacy id (`migration/src/after_loss.rs`).

**Test.** `a_repository_that_outlasts_the_loss_of_another_groups_writes_is_listed`.

**Cost.** Such a takeover makes up to two writes for each repository. A loss that nobody accepts mends nothing, so [the groups now show each other's losses](unnoticed_loss_hides_repositories.md).
