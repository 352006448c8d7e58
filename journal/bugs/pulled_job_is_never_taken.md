# The job of a dead worker was not taken while users pulled from its repository

**How it showed.** A job that had been taken three times lost its worker. No other took it for as long as its files were being relayed.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A worker waited to see the same version of the job for half a lease. But gateways mark a job in demand every second.

**Fix.** It watches the end of the lease, which only the holder changes.

**Test.** `a_job_that_has_outlived_several_workers_is_taken_while_users_pull`.

**Cost.** None.
