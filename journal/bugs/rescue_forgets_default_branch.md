# A salvaged or recovered repository forgot its default branch

**How it showed.** Whoever named no revision got `main`, although the hub's default had been `trunk`, and `verify` passed.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Only a switch stored the default branch, and whether a tag or a branch wins a name that both have.

**Fix.** A worker also stores them when it leaves a repository parked, blocked or with files to copy, since by the time of a salvage the hub
cannot be asked. That left out a copy which was paused or about to switch, so the import now stores them before its first refs too. `recover` stores them before the first ref. A salvage has what was known when the copy was last worked on, as it has for
the refs.

**Test.** `a_copy_that_is_salvaged_or_recovered_keeps_its_default_branch`, and the test that follows it.

**Cost.** One or two more requests to the hub at those times, for a repository that has any ref but `main`. This was not timed.
