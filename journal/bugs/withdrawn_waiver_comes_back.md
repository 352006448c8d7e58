# A write landed after the operator had undone it

**How it showed.** The way to one etcd member stalled while a waiver was on it. The node sent the write again through another member, and the operator
later withdrew the waiver. Then the first attempt arrived, and a gated repository switched for good. A removed quota came back in the same way.

**Found by.** The review of 89b5310.

**Cause.** An attempt that was given up on could land whenever its own conditions held. The waiver had none. The quota required that there be no
record, which was true again.

**Fix.** The etcd engine now fences off such attempts, whatever they write (`metadata/src/etcd/fence.rs`, `models/fence.pml`). An unknown outcome
ends the process's *round*, its next batch stores the new round's number, and no batch of an earlier round runs after that. So a write that has succeeded
leaves no attempt behind that could still land.

An attempt can also outlive its process, whose command has then failed. For that case, waivers and quotas are written in turn
(`metadata/src/turns.rs`): each write requires and rewrites one more record. Detaching the legacy hub, and a restore's removal of a damaged root or pack
record, require the version that they saw.

**Test.** `an_attempt_that_arrives_after_its_write_was_undone_has_no_effect`, `a_quota_that_was_removed_stays_removed`, and
`the_removal_of_a_damaged_root_spares_the_root_that_a_later_upload_makes`.

**Cost.** One more comparison in each batch of commits. After an unknown outcome, the batches that were waiting or on their way may have to be sent again. Neither was
measured. etcd gets a key under `fences/` for each process that has met an unknown outcome, and there is a new table, `last-turn`. Nodes of an earlier release
take no part in either.
