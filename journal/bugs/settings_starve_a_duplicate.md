# Changes of its source's settings made a duplicate fail (partly open)

**How it showed.** In the recorder's act `load` (embedded, seed 7153, on 42e02f26), before any fault, an owner's duplicate got a 503. She had changed its source's settings five times meanwhile.

**Found by.** The recorder.

**Cause.** The fix of [`duplicate_outlives_hiding`](duplicate_outlives_hiding.md) began anew after any change of the source's record, three times at most.

**Fix.** The third try stands despite a change, if its caller may read the source even while it is hidden, both at the start of that try and at its end (`hub/src/duplicate.rs`).
That copy may hold what was never public, so it is private unless the request says `private: false`. Such a request may publish a hidden source anyway, and its token is confirmed as for that.

**What was tried.** In cf0b02ba the copy was private only if the source was at its start or its end. That was undone, since it [could publish a hidden branch](duplicate_publishes_a_hidden_branch.md).

**What remains.** A stranger, who may read the source only because it is public, still gets the 503. That is right if it was hidden during each try. But its record does not tell that from
settings that were saved unchanged. A count of hidings in the record would, which is a change of format and has not been tried.

**Test.** `no_change_of_visibility_starves_a_duplicate_of_one_who_may_read_it_hidden` in `lab/scenarios/tests/store/duplicates.rs`.
What remains is shown by `lab/scenarios/known-issues/stuck/settings_starve_a_duplicate.py`, which is expected to fail.

**Cost.** Such a copy of a public source is private, and its owner must publish it.
