# A duplicate that a collection had ended was held

**How it showed.** Three duplicates in two runs of the act `load` got no answer in 45 s, as three had in seed 8009. A node of the embedded store had been frozen for 6 s just as each began, beside a collector with an upload timeout of 3 s.
With no fault and a timeout of zero, 6 of 24 duplicates got no answer in 20 s. With the default timeout, all 328 succeeded.

**Found by.** A search of the recorder's records for long waits.

**Cause.** By reading: the collector abandons the idle copy, whose next renewal fails with `UploadEnded`. That tells a client to try again, so `hold` (`hub/src/retry.rs`) repeats the same step on the dead copy for two minutes. A rename fills its copy in the same way.

**Fix.** The renewal of an abandoned copy fails with `Retired`, as every other write to it does, and nothing repeats that. A duplicate then begins a new copy, as a rename does. The third failure is a 503.

**Test.** `a_duplicate_that_a_collection_has_ended_is_begun_anew` and `a_rename_whose_copy_a_collection_has_ended_is_begun_anew`.

**Cost.** None.
