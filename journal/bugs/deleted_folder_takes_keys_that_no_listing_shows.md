# A deleted folder took keys that no listing shows

**Found by:** a review of the causes of other bugs, confirmed with real processes.

**How it showed:** Deleting the folder `d` of a bucket through the Hub API also deleted `d//x`, which that API had never listed.

**Cause:** It took every key with the prefix.

**Fix:** It takes only the keys that are valid paths, as listings do.

**Test:** `a_deleted_folder_leaves_the_keys_that_are_no_files_of_it` in `lab/scenarios/tests/s3/commits.py`.
