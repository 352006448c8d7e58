# The laboratory took a daemon that it had killed for running

**How it showed.** On 40b0ce2, `without_the_guard_the_same_faults_lose_the_write` failed once with "etcd-1 is running", just after it had killed that member and seen it end.

**Found by.** The full run of the tests.

**Cause.** Only a zombie counted as ended. But while its parent collects it, a process is for a moment in the state `X`, and so seemed alive again. That the failed run met this is inferred from the code.

**Fix.** That state counts as ended too. The product and the test are unchanged.

**Test.** `a_process_that_has_ended_does_not_come_alive_while_it_is_collected`.

**Cost.** None.
