# Uploads got one copy for half a minute after an outage

**Found by.** A test of the promises, with real processes.

**How it showed.** Five seconds after the second cell was back, eight uploads were acknowledged with one copy. The loss of the first cell lost them.

**Cause.** A copy that took 2.5 s was given up on a remembered verdict that its cell is silent. That memory was made for deduplication, where a false one costs only space.

**Fix.** While such a verdict stands, each copy asks the cell again as it begins to write.

**Test.** `a_slow_cell_gets_its_copies_as_soon_as_an_outage_is_over`.

**Cost.** While the cell is silent, a pack waits 3 s in place of 2.5.
