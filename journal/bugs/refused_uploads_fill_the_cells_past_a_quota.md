# Refused uploads filled the cells past a quota

**Found by:** a test of limits, with real processes.

**How it showed:** Eight uploads with wrong hashes left 536 MB under a quota of 100 MB, and the use stayed 0.

**Cause:** A quota was charged only for roots, and the packs of an unfinished upload stay for the grace.

**Fix:** Each new pack of a user's upload adds to a sum, and each new root takes its file off again (`store/src/quota/unfinished.rs`). At twice the quota, or 64 MiB if that is more, new packs are refused. The sum fades by one quota a day.

**Test:** `unfinished_uploads_leave_at_most_twice_the_quota` in `lab/scenarios/tests/store/quotas.rs`.

**What failed:** counting a pack once it was published. The hash fails while the pack is still on its way, and its object stays all the same. And without the 64 MiB, a few replaced parts locked out an account with a quota of a few megabytes.

**Rejected:** deleting a failed upload's packs at once, since others may rely on them by then. Fading over the whole grace would bound the cells more tightly, but would lock out for weeks an honest user whose folder was too large.

**What remains:** a patient account can leave one quota a day. So can one that uploads and purges, since a purge frees its room at once.
