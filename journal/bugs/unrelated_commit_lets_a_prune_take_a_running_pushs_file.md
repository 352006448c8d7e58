# An unrelated commit let a prune take a running push's file

**Found by:** a test of prunes and squashes, with real processes and clients.

**How it showed:** A push was told that its weights were there. A trainer committed a log and then new weights, a prune ran, and the push got a 400.

**Cause:** Any later commit whose tree had the file ended its upload's wait.

**Fix:** Only a commit that adds the file does. A squash adds none.

**Test:** `only_a_commit_that_adds_a_file_ends_the_wait_of_its_upload` in `lab/scenarios/tests/collection/pruning.rs`.

**What remained:** [a second client's upload](prune_takes_a_second_uploaders_file.md) could be taken before it committed.
