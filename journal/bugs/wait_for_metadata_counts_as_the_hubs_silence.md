# A wait for the metadata counted as the hub's silence

**How it showed.** A gateway answered 503, "the legacy hub has been silent for too long", every 11 s, while the hub answered each question at once.

**Found by.** `a_revocation_counts_although_it_cannot_be_recorded`, which failed once in a full run.

**Cause.** A request with a due token waits a second for its examination, and then up to ten more. Only afterwards did it measure the age of the hub's last answer.
If the record could not be stored, both waits ran out, and the answer that the request itself had fetched was by then older than a short grace. The test's grace is one second, so it passed only while the hub's answer took longer than the timer was late.

**Fix.** The grace is measured when the request arrives, so any answer since then counts. That holds for every test with a short lifetime.

**Test.** `a_wait_for_the_metadata_is_not_taken_for_the_hubs_silence`.
