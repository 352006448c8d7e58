# Changes of its source's settings make a duplicate fail (open)

**How it showed.** In the recorder's act `load` (embedded, seed 7153, on 42e02f26), before any fault, an owner's duplicate got a 503. She had changed its source's settings five times meanwhile.

**Found by.** The recorder.

**Cause.** The fix of [`duplicate_outlives_hiding`](duplicate_outlives_hiding.md) began anew after any change of the source's record, three times at most.

**What was tried.** In cf0b02ba somebody who may write to the source needed no new try, and the copy was private if the source was at its start or its end.
That ended the 503, and was undone, since it [could publish a hidden branch](duplicate_publishes_a_hidden_branch.md). Making the copy private after any change has not been tried.

**Test.** `lab/scenarios/known-issues/stuck/settings_starve_a_duplicate.py`, which is expected to fail.

**Cost.** None.
