# A paused collection went on deleting

**How it showed.** A repository was deleted by mistake, and a scheduled collection had begun to delete its objects. `tessera gc pause` returned
at once, and 232 more objects were deleted after that.

**Found by.** The review of 89b5310.

**Cause.** A pause only closed the throttle, up to five seconds later. By then it had admitted whole batches of 256 objects.

**Fix.** A scheduled run reads the pause afresh just before each sweep, each swap of a compaction and each DELETE, and waits there. It also waits
if it cannot read it. That alone let 20 more objects go, whose DELETEs had passed the look and were waiting for a connection. So a batch of
deletions also looks ten times a second, and is dropped and done again after a pause. A run that an operator starts with `gc run` is not paused, as before.

**Test.** `a_paused_collection_sends_no_more_deletions_until_it_is_resumed`.

**Cost.** One more read of the metadata for each pack that a scheduled run sweeps, and one for each object that it deletes. That was not timed.
A run's report leaves out what a dropped batch had already deleted.
