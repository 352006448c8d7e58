# A test froze a node that had just taken the lock of SQLite

**Found by.** The test suite, once, at a load of 66.

**How it showed.** `pulls_and_workers_go_on_without_an_owner_that_has_frozen` failed with "database is locked".

**Cause.** We infer it, and did not reproduce it. The test holds the write lock while it sends SIGSTOP, and then lets go. But a process's other threads run on until one has taken the signal, so the writer can get the lock first.

**Fix.** The test keeps the lock until every thread has stopped. The product is unchanged.

**Test.** That test.
