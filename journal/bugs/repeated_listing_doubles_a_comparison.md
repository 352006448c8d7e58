# After a worker's death, `verify` could read a repository twice at once

**How it showed.** `a_worker_that_is_killed_in_a_file_goes_on_from_the_middle` failed in CI, and in 6 of 56 further runs: the restarted
worker read the rest of the file twice.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** If the worker died while it was still listing, that job was repeated, and queued each comparison afresh. One that had just been
taken again lost its lease, but read on beside the new one.

**Fix.** A listing leaves alone a comparison of its round that is queued already.

**Test.** That test, which is unchanged. It shows the bug only in some runs.

**Cost.** None.
