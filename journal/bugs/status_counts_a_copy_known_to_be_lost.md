# `status` counts a copy that is known to be lost

**Found by.** A test of collection and cells, on real processes.

**How it showed.** A cell had lost its packs and took no new ones. `check` found that, yet `cell list` said "One copy 0 B". The other cell was destroyed, and the files were lost.

**Cause.** A failed copy stays on its record until its replacement is stored, and the census counted by records alone.

**Fix.** The census counts a pack that is wanted as suspect among those with one copy.

**Test.** `a_copy_that_is_known_to_be_lost_does_not_count_until_it_is_replaced`.

**Cost.** One more scan of a thin table. A large store shows it with its next count, or with `--recount`.
