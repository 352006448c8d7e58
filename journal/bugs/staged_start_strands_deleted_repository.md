# After a staged start, a deleted repository failed `verify` for ever

**How it showed.** A gateway had seen a repository, its owner deleted it on the hub before the start, and the operator started one other
repository first. It was never set aside, and no waiver helped.

**Found by.** The review of 89b5310.

**Cause.** Its only job ended while it had no goal, and later starts queued only what the hub listed.

**Fix.** A start's listing also queues every unswitched repository of the catalog that the hub did not list, if it has a goal and no job.
Another `migrate start` therefore mends a store that is already in this state.

**Test.** `a_repository_that_was_deleted_before_a_staged_start_is_set_aside`.

**Cost.** Each start for everything or for an account reads the catalog's names once. Not measured.
