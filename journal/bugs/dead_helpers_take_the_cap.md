# Dead helpers took a collection's whole cap with them

**Found by.** `a_run_does_what_its_helpers_died_in`, which failed in 32 of 400 runs.

**How it showed.** A collection swept nothing, and reported all its garbage as held back by the cap on deletions. The next run would have taken it.

**Cause.** A run divided all of its cap among the stretches of every shared step, and a helper that dies never gives its part back. If helpers died in every stretch of any step, even one that deletes nothing, no cap was left.

**Fix.** Only steps that delete hand out the cap, and the run keeps one part for itself.

**Test.** The same, unchanged but for its message.
