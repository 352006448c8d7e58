# A long dead cell could not be given up in a store that had never copied

**Found by** a test of our fixes to cells.

**How it showed.** `cell retire --give-up` was held up for good, although the cell had been silent for six times `--lost-after`.

**Cause.** The order goes by the workers' survey of silent cells, and that began only with a store's first copy or drain.

**Fix.** Any store with several cells is surveyed (`copies/src/survey.rs`). It counts waiting packs only once it has copied.

**Test.** `a_long_dead_cell_is_given_up_whole_in_a_store_that_has_never_copied`.

**Cost.** In such a store, one worker reads each cell's claims and writes one record every 15 s.
