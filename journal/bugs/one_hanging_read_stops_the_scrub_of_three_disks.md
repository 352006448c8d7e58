# One hanging read called off the scrub of three disks

**Found by.** A reading of the code, and then a test with real processes.

**How it showed.** Each scrub of the volume ended at the same pack on all three disks, and counted as done. Rot further on was never found.

**Cause.** The holders' checks were joined with `try_join_all`, the error was only logged, and the cursor advanced.

**Fix.** Each object of each holder fails alone, and is stored as a doubt. A holder whose failures have taken three minutes is left in doubt as a whole. The cursor stays if a doubt cannot be stored. In a repair, too, one keeper's failure no longer cancels the others' copies. See [evidence for copies](../evidence-for-copies.md).

**Test.** `a_read_that_fails_stops_the_scrub_of_no_other_object_or_holder`, `a_scrub_that_only_logs_a_failure_is_caught`.
