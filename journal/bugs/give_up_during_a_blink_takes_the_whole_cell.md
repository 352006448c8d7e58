# `--give-up` during a short outage takes the whole cell

**Found by.** A test of collection and cells, on real processes.

**How it showed.** `check` had named one file. The cell answered 503 for the 11 s in which `cell retire 0 --give-up` arrived. It was retired with no pack moved, and its seven sound files were lost.

**Cause.** One probe by one node made the cell lost, and a lost cell was exempt from the rule that only reported losses are given up.

**Fix.** The exemption needs the surveys to have found the cell silent for `lost_after` before the order, which the plan records as `was_long_silent`. After a shorter silence the walk still goes round the cell, but stops at any chunk that no check has reported, and a check that reports more withdraws the order. A store on hold follows the same rule. A lost cell is asked once more before it is retired. `models/give_up.pml` plants the old rule as `BUG_ONE_SILENCE_IS_LOSS`.

**Test.** `a_cell_that_misses_the_order_is_not_given_up_whole`, and for the honest case `a_cell_that_has_just_been_destroyed_is_given_up_once_a_check_has_named_its_files`. `what_a_damaged_copy_has_is_copied_once_its_twins_cell_is_given_up` and `a_pack_can_be_given_up_although_nothing_is_left_of_it_or_of_its_cell` gave a whole cell up on one probe, and now set `--lost-after 0s` for that.

**Rejected.** To let only the survey call the cell lost would make even an empty cell wait ten minutes. To go on unasked after ten minutes would give up files that nobody had seen named.

**Cost.** A cell with only copies that has just been destroyed takes a check and a second order. During an upgrade, a worker of an earlier release still follows the old rule.
