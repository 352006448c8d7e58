# A collection blames a sound cell for a lost one

**Found by.** A test of collection and cells, on real processes.

**How it showed.** After cell 0 was destroyed during a run, every later run failed with "cell 1 was skipped".

**Cause.** Cell 1's deletion log named objects in cell 0, and the failure to ask for them was put down to the log's cell.

**Fix.** An object in another cell that is lost or fails counts as remaining, so its entry stays. That cell's own steps report it.

**Test.** `a_log_is_tidied_although_it_names_an_object_in_a_cell_that_fails`.
