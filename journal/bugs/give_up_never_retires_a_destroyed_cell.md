# `cell retire --give-up` never retired a destroyed cell

**How it showed.** It stayed held up with "more of it is lost", however often the check and the command were repeated. One missing object did the same.

**Found by.** A test of the operator's tools.

**Cause.** The pack had to yield every chunk that had not been shown as lost. Without its table that test failed, even when no such chunk was left.

**Fix.** If nothing has to be saved, no table is needed.

**Test.** `a_pack_can_be_given_up_although_nothing_is_left_of_it_or_of_its_cell`.

**Cost.** None.
