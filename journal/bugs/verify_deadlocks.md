# `verify` waited for jobs that its worker never saw

**How it showed.** Sixteen jobs that verify large repositories filled a worker, and each waited for its read-backs. Hundreds of blocked jobs
of the same account then fell due, and `verify` never ended.

**Found by.** The review of 89b5310.

**Cause.** A search kept an account's first sixteen due jobs, whether or not they had a place, and leapt over the rest. The read-backs lay
behind them.

**Fix.** A worker that has places only for jobs that move bytes keeps only those, and reads on until it meets one
(`Room::is_worth_keeping`).

**Test.** `read_backs_are_found_behind_jobs_that_have_no_place`.

**Cost.** Such a worker pages through a long queue, one page at each poll, where it used to leap. Not measured.
