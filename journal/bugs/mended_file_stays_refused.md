# A mended file stayed refused for four times as long as its check had taken

**Found by.** Reading, for a test that could fail by chance: `hf_xet_keeps_nothing_of_the_fetches_that_a_failed_check_breaks_off`.

**How it showed.** After a check of over 7.5 s had failed, ranges were refused for longer than the 30 s for which hf_xet's retry is held. For 200 GB that would be hours.

**Cause.** The memory of a failure spares the hub, and had no bound.

**Fix.** It lasts 15 s at most (`LONGEST_FAILURE_MEMORY`).

**Test.** `a_mended_file_is_served_soon_however_long_its_failed_check_took`, which failed before the fix.

**Cost.** While clients keep asking for a large damaged file, a gateway reads it nearly all the time, where it had done so for a fifth. Requests for the whole file already did that.
