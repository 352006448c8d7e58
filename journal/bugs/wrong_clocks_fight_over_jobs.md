# Workers with wrong clocks took each other's jobs for ever

**How it showed.** In the recorder's act `upgrade`, with nodes whose clocks were two hours early, right and two hours late,
`migrate verify` never ended, in two runs of two. Nothing was lost.

**Found by.** The recorder.

**Cause.** A lease is a date. To each worker the others' leases had either ended or were impossibly long, so it took their jobs at
its next look. A worker that had lost its lease could not strike the job off, so no job that outlasted one look ever ended.

**Fix.** Once a job has been taken three times, a worker takes it from a holder only after it has itself seen the same end of the lease for
half a lease, by its own monotonic clock (`jobs/src/queue/lease_contention.rs`). Leases still only spare work.

**Test.** `workers_whose_clocks_are_hours_apart_let_each_other_finish`.

**Cost.** When a worker dies, such a job waits up to half a lease longer.
