# A push committed an empty file over a checkpoint that had just been opened

**How it showed.** A trainer had opened `model.safetensors` to overwrite it, and had flushed nothing yet. `tessera push` succeeded, and the branch's checkpoint had no bytes.

**Found by.** A tester of the clients.

**Cause.** An empty file goes inline, and the push looked for writers of large files only.

**Fix.** It also looks for writers of an empty file that replaces a large one, or that has the ending of a checkpoint (`client/src/push/finished.rs`). Any other may be a log, which stays open for days.

**Test.** `a_push_commits_no_checkpoint_that_has_just_been_opened_but_does_an_empty_log` in `lab/scenarios/tests/transfers/local_files.rs`.

**Cost.** None.
