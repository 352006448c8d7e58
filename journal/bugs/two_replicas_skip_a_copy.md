# Two stale replicas made the library leave out a copy

**How it showed.** Before the switch, the legacy hub's reads went by turns to two replicas, which stood still at different commits. huggingface_hub
[left out a copy](stale_replica_skips_a_copy.md), and reported success.

**Found by.** An attack on the fix of [`busy_branch_starves_paths_info`](busy_branch_starves_paths_info.md).

**Cause.** Once the hub had disowned a head, any other that the next read showed was believed. To require that it descend from the first would not do, since the less stale replica's does.

**Fix.** The hub is asked about each head in turn. One is believed unchecked only if it is the fourth, and none was shown twice (`hub/src/forwarded/preupload_check.rs`).
A busy branch never shows a head that it has left, so its reads still end.

**What remains.** Four replicas that stand at different commits are believed, and so is one that moves at each of those reads.

**Test.** `two_stale_replicas_are_not_taken_for_a_busy_branch` in `lab/scenarios/tests/migration/commits.rs`.

**Cost.** On a busy branch, such a `paths-info` takes up to three refused writes in place of one, and two more reads.
