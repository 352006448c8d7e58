# A fence that is damaged downwards could have a stopped batch acknowledged

**How it showed.** It was found by reading. A batch is on its way to one etcd member. The same process gives up on another batch, and stores the next round's
[fence](withdrawn_waiver_comes_back.md). A bit of that number flips in the first member, before the first batch arrives. That member runs it and says so, while the other two stop it.
The write is acknowledged, and is gone once the damaged member is replaced. The bit must flip within the life of one request, so this was shown in the model and not on a real etcd.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** One member's copy of the number decided what a caller was told. [The earlier fix](damaged_fence_repeats_writes.md) checked that copy only when the member said "stopped".

**Fix.** A process sends no batch of a later round while it awaits the answer to one of an earlier round, and none of an earlier round afterwards (`metadata/src/etcd/fence.rs`).
So a fence stops only batches that were given up on, and no answer rests on any copy of it. A member that says "stopped" is damaged, and the outcome is unknown.
The number need no longer be stored twice.

**Test.** `no_batch_whose_answer_is_awaited_can_be_overtaken_by_a_later_round`, and `BUG_ROUNDS_OVERLAP` in `models/fence.pml`.

**Cost.** After an unknown outcome, a group's next commits wait until the one other batch in flight is answered or given up. That was not measured.
