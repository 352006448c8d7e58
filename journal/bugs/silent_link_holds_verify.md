# A worker whose link goes silent holds up `migrate verify` for a minute (open)

**How it showed.** In the recorder's act `cuts` (seed 8102), `verify` had not ended after 60 s while one worker was cut off from the legacy hub. Nothing was lost, and the next runs ended well.

**Found by.** A tester who checked every promise.

**Cause.** On a connection that is already open, a read fails only after 30 s of silence, and its 20 s of retries begin then. The worker keeps its job for all that time.

**Fix.** None has been tried. The retries could be counted from the read's start.

**Test.** `lab/scenarios/known-issues/stuck/silent_link_holds_verify.py`, which is expected to fail.

**Cost.** None.
