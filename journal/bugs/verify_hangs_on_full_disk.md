# `verify` waited in silence on a full disk

**How it showed.** The embedded store's disk filled during a migration. `migrate verify` then neither ended nor said why.

**Found by.** The review of 89b5310.

**Cause.** A round ends when each job has stored its verdict, and on a full disk none can. The same silence followed if no worker ran at
all.

**Fix.** The node that is asked about an unfinished round looks at the queues every ten seconds. If for a minute no promising job has run
and none of the round's has ended, it reports what the round still waits for, as problems, with each job's last error
(`report/standstill.rs`). The jobs stay. Such a report never passes, and a pause does not count.

**Test.** `verify_ends_on_a_full_disk_and_names_what_it_could_not_check`.

**Cost.** `verify` now fails, and must be run again, if all workers are away or cut off from the hub for over a minute. It used to wait.
