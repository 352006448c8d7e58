# A retirement waited at 100%, and named no cause

**How it showed.** A restored store was on hold, or a cell's logs could not be listed. `cell retire` and `cell copies` went on waiting.

**Found by.** A test of the operator's tools.

**Cause.** An error of the retirement's last step went only to the worker's log.

**Fix.** The worker notes it in the walk's first share, and the commands show it.

**Test.** `a_retirement_says_why_it_waits_after_its_last_pack`.

**Cost.** None.
