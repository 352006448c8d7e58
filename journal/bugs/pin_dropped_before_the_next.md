# An upload dropped its pin before it took the next

**How it showed.** In the simulation's `collection` story (seeds 72872053513, 1008526962228 and 596216713560), an upload that
nobody had ended failed because its chunks had been swept.

**Found by.** The simulation.

**Cause.** A file that has lost one of its pins is secured again. It dropped the pin that still stood first, and a collection
could come in between.

**Fix.** It pins and checks again, and only then drops the old pin.

**Test.** `a_write_that_has_lost_one_pin_keeps_the_other_until_it_has_pinned_again`.

**Cost.** None.
