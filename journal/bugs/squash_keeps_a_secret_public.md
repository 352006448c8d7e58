# A squash kept a secret public

**How it showed.** An owner committed a secret, deleted it, and squashed the history. Anybody who knew seven digits of the old commit's id could still read it.

**Found by.** A tester who followed `huggingface_hub`'s description of a squash as final.

**Cause.** Every reader was served every commit by its id.

**Fix.** Only writers are shown a commit that a squash has replaced and that no ref reaches (`catalog/src/squash.rs`, `hub/src/dropped.rs`). [The options](../exact-removals.md#a-squash).

**Test.** `only_writers_read_the_commits_that_a_squash_has_dropped`.

**Cost.** A read by a commit's id has one more key in its one call. In a squashed repository, each node scans the commits once after each squash, and after each ref that is made or deleted. Not timed.

**What remains.** A repository that only an earlier release has squashed needs one more squash, which covers the earlier ones. A file can still be fetched by its SHA-256, or by a URL from before.

**A first fix missed** the commits of a deleted branch that began after the secret, as a tester showed. They have the secret too, and their log has the dropped commits. So a dropped commit's descendants are dropped with it.
