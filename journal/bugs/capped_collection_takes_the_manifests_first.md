# A capped run took the manifests first

**Found by.** A test of this round's fixes.

**How it showed.** The run deleted 2.8 kB, held 80 MB back, and left nothing that could be undeleted.

**Cause.** A long manifest has a small pack of its own, which fits in what is left of any cap.

**Fix.** If the noted packs exceed the cap, the run spares each manifest whose file still has chunks to sweep. To spare a pack is always safe, so the model is unchanged.

**Test.** `a_capped_run_does_not_take_the_manifest_of_what_it_holds_back`.

**Cost.** A run that meets such a manifest reads each noted pack's record once more.

**What is left.** Workers divide the cap, so a run that just fits can still hold some chunks back and take their manifest.
