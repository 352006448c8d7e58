# A worker that was cut off from the legacy hub failed sound repositories

**How it showed.** One of two workers could not reach the hub. It went on taking jobs, and `verify` reported sound repositories as "could
not be checked".

**Found by.** The review of 89b5310.

**Cause.** Every failure counted against the repository, and nothing kept a failing worker from taking the job again.

**Fix.** A worker to which the hub gives no answer stands back until the hub has answered it anything (`work/connectivity.rs`). Meanwhile it takes
no job of `verify` but read-backs, and one other job at a time, since some end without the hub. No worker blames a repository for a missing
answer unless it reaches the hub itself. If no worker does, [the round ends and says so](verify_hangs_on_full_disk.md).

**Test.** `a_worker_that_cannot_reach_the_hub_leaves_the_verdict_to_one_that_can`.

**Cost.** One more request to the hub after a job that it did not answer. While the hub is down for all, `migrate status` shows the error
for only the few repositories that have been tried.
