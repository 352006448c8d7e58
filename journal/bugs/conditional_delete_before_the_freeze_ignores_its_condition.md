# A conditional deletion before the freeze ignored its condition

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** DeleteObject with a stale `If-Match` deleted the newer object. A PUT or a completion with `If-Match` succeeded on a deleted key.

**Cause.** Conditions were only passed on, and MinIO ignores these.

**Fix.** The gateway judges every condition by a HEAD before it sends the write (`forward/conditions.rs`). That alone leaves a race: a PUT could be acknowledged between the HEAD and the deletion.
Every forwarded write already has a note, so each now looks at its key's other notes after making its own. Two clash if either has `If-Match` and either is a deletion. The conditional one steps back, and the other waits. Two PUTs never wait for each other, since MinIO keeps those apart.
A conditional write is known by the first bytes of its note's id, so the stored format is the same. The model is `models/conditions.pml`.

**Test.** `conditions_that_minio_ignores_are_judged` and `no_write_comes_between_a_judgement_and_its_deletion`.

**Costs.** One more scan of metadata for each forwarded write, and a HEAD for each conditional one. A note whose write has no outcome holds back those that clash with it for 20 s.

**What remains.** The race is open to a write that MinIO applies over 20 s after its note, to a gateway whose clock is that far off, and to a gateway of an earlier release. Only the old server could close it, by judging the condition itself. Refusing these writes until the freeze would stop applications that work today.
