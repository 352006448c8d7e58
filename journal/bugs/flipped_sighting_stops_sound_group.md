# One flipped bit in what an etcd group remembered stopped another group

**How it showed.** One bit flipped in a value under `batches/` on the leader of the first group, and a follower was filled from it. The next node that started stopped the second group, which had lost nothing.

**Found by.** A tester of the fix for [`unnoticed_loss_hides_repositories`](unnoticed_loss_hides_repositories.md), which caused it.

**Cause.** That value had no checksum. So the follower took the database, the two copies outvoted the sound one, and the flip read as a loss. A flip in the key would have done the same to the key's own group.

**Fix.** The value ends with a checksum of itself and of the run's id (`etcd/runs.rs`). One that fails is ignored, and counts as a damaged record, so no member takes a database that has it.
etcd's own count of a key's versions still has no checksum.

**Test.** `a_flipped_bit_in_what_one_group_remembers_of_another_is_no_loss` and `every_flipped_bit_of_a_runs_key_or_value_is_seen`.

**Cost.** Four more bytes in each batch.
