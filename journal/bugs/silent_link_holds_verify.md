# A worker whose link went silent held up `migrate verify` for a minute

**How it showed.** In the recorder's act `cuts` (seed 8102), `verify` had not ended after 60 s while one worker was cut off from the legacy hub. Nothing was lost, and the next runs ended well.

**Found by.** A tester who checked every promise.

**Cause.** On a connection that is already open, a read fails only after 30 s of silence, and its 20 s of retries begin then. The worker kept its job for all that time.

**Fix.** While a job of `verify` has run for over ten seconds, its worker asks the hub two cheap questions, and gives each ten seconds. If neither is answered, it hands those jobs back
and [stands back](lame_worker_fails_verify.md) (`work/connectivity.rs`). Only a job that has not failed yet is handed back, so a hub that is merely very slow is still verified.
Counting the retries from the read's start would have been simpler, but then no read or download would outlast one silent connection.

**Test.** `a_worker_whose_link_goes_silent_hands_its_jobs_of_verify_back`. With 150 repositories and two workers, `verify` now took 33 s.

**Cost.** One request in ten seconds from each worker that has such a job. If the hub answers nothing for 20 s, the jobs of `verify` that are running may be begun again, once.
A tester of the fix measured what that costs. If the whole hub stands still for 100 s, `verify` now gives up after 93 s and must be resumed, where it passed. Pauses of 70 s pass.
If every answer takes 11 s, it took 121 s and not 57.
