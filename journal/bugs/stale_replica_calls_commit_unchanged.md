# A commit of the library was acknowledged and not made, on a stale replica's word

**How it showed.** Before the switch, a file was A and then B, and the legacy hub's log still ended at A. huggingface_hub committed A, was told of success, and the file stayed B.
While that log failed, its commits waited for two minutes and were refused, although they had never needed it.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** To [leave out a commit that changes nothing](replaced_folder_loses_unchanged_file.md), the gateway read the branch's head from the log, and believed it.

**Fix.** The head comes from the list of refs, as for any commit, and the wait for it is the commit's own. A commit is left out only if the hub confirms that head by
[the way in which it refuses a write](stale_replica_undoes_early_write.md) (`hub/src/idempotency.rs`). Otherwise it is sent, and is at worst empty.

**Test.** `a_commit_that_only_a_stale_replica_calls_unchanged_is_made` and `a_commit_of_the_library_that_cannot_be_a_retry_needs_no_log` in `lab/scenarios/tests/migration/commits.rs`.

**Cost.** Before the switch, an unchanged commit costs the legacy hub two writes that it refuses. Not measured.
A commit that [may be a retry](retried_folder_upload_undoes_commit.md) still needs the log. While that fails, it gets a 503 after two minutes.
