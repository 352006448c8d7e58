# A reader waited for a dead cell although another had the pack

**Found by.** `a_destroyed_cell_costs_no_file_and_its_packs_are_copied_anew`, once, on a very busy machine.

**How it showed.** A download stood still for two minutes, and was then cut short.

**Cause.** The emptied cell first said that the object was missing. The reader then asked that copy again past every cache, and only the cached way turns to a second copy by itself.
In between, the node had noticed that the cell had lost its claim, so the answer became an outage. Outages are waited for, and the reader waited with the record that it had, even after the pack had been copied anew.

**Fix.** After any failure of a cell, each attempt also tries the other copy. A reader that waits looks at the record again every two seconds.

**Test.** `a_reader_turns_to_the_other_copy_if_a_cell_denies_its_pack_and_then_fails`.
