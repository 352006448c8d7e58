# One account filled etcd for everybody

**Found by:** a test of limits, with real processes and etcd.

**How it showed:** Under a quota of 1 MB, commits with long messages filled an etcd group, and nobody could upload.

**Cause:** No quota counted commits, trees or tags. [An allowance for them](../quotas.md#an-allowance-for-history) had been taken out, because it refused deletions.

**Fix:** The allowance is back (`store/src/quota/history.rs`), and begins at 32 MiB. A commit that only deletes, a squash that drops something, and a push that only deletes refs always pass, with up to 4 KiB of message. Each needs an earlier addition, which bounds them. A deleted repository frees its share at once. Its records stay for the grace, so those have a second allowance, which renames use too.

**Test:** `commits_tags_and_trees_are_refused_once_they_have_used_up_their_allowance` and `deleted_histories_use_up_a_second_allowance_until_they_are_collected` in `lab/scenarios/tests/store/quotas.rs`, and `a_push_may_still_delete_a_branch_once_the_history_has_used_up_its_allowance` in `lab/scenarios/tests/migration/git_squashes.rs`.

**Rejected:** the first try's 256 MiB for every quota, which is a whole small group. Not counting deleted repositories, which would let an account fill, delete and fill again.

**What remains:** an account without a quota has no allowance. A deletion can write some kilobytes of tree, so deleting many files one by one can exceed it several times. A write that begins within it is finished, and the roots of uploads do not count.
