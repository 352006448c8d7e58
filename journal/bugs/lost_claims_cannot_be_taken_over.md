# A bucket that had lost its claims could not be taken over

**How it showed.** The empty objects under `owner/` were lost, and everything else was sound. No node started, and `take-over` and `restore` refused too,
even with `--lost-cell`.

**Found by.** The review of 89b5310.

**Cause.** A bucket with objects and no claims was always taken for a stranger's.

**Fix.** A takeover looks in such a bucket for an object that one of the store's pack records names, under that cell's number. Those names are random, so
this shows whose it is. The refusal then names `--lost-cell`, and with that flag the bucket is claimed again. A stranger's bucket is refused even with it.

**Test.** `a_bucket_that_has_lost_its_claims_is_known_by_its_objects`.

**Cost.** A stranger's bucket is listed whole before it is refused.
