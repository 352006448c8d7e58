# Changes of its source's settings made a duplicate fail

**How it showed.** In the recorder's act `load` (embedded, seed 7153, on 42e02f26), before any fault, an owner's duplicate got a 503. She had changed its source's settings five times meanwhile.

**Found by.** The recorder.

**Cause.** The fix of [`duplicate_outlives_hiding`](duplicate_outlives_hiding.md) began anew after any change of the source's record, three times at most.

**Fix.** The third try stands despite a change, if its caller may read the source even while it is hidden, both at the start of that try and at its end (`hub/src/duplicate.rs`).
That copy may hold what was never public, so it is private unless the request says `private: false`. Such a request may publish a hidden source anyway, and its token is confirmed as for that.

**What was tried.** In cf0b02ba the copy was private only if the source was at its start or its end. That was undone, since it [could publish a hidden branch](duplicate_publishes_a_hidden_branch.md).

**The rest of the fix.** A stranger, who may read the source only because it is public, still got the 503 if its settings were saved unchanged. To publish what is public now writes nothing
(`catalog/src/repository.rs`). A stranger still gets the 503 if the source is hidden during each try, which is right.

**Test.** `no_change_of_visibility_starves_a_duplicate_of_one_who_may_read_it_hidden` and `settings_that_are_saved_unchanged_do_not_starve_a_strangers_duplicate` in `lab/scenarios/tests/store/duplicates.rs`.

**Cost.** A copy whose third try stands despite a change is private, and its owner must publish it. To publish a repository takes one more read.
