# A retry that changed nothing was sent all the same, and undid a later commit

**How it showed.** Before the switch, a folder's commit landed and its reply was lost. While the gateway compared the library's retry with the branch, a correction landed. The retry was committed on top of it.

**Found by.** A tester of the clients.

**Cause.** If the legacy hub did not confirm the head at which a commit changed nothing, the commit was sent, as at worst empty. But a head that the branch has left is just where it is not.

**Fix.** The head is read again, and if it has changed the commit is compared anew, with three heads at most (`hub/src/idempotency.rs`). The comparison is still
[no part of the commit](retried_folder_upload_undoes_commit.md), so it misses a correction that lands after it, or that the hub's reads do not show yet.

**Test.** `a_retry_is_compared_again_if_its_branch_has_left_the_head_that_was_read` in `lab/scenarios/tests/migration/commits.rs`.

**Cost.** One more request to the legacy hub, whenever it does not confirm a head.
