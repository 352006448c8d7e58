# Pulls starved a purge

**How it showed.** At a rate of 300 KB/s, with about 80 pulls a second of other unswitched repositories, 18 of 20 purges of 50 KB got a 409 after 25 s. Without the pulls none did, and the median was 2.9 s.

**Found by.** A stress test of the real programs.

**Cause.** A request that waits for a switch set the same mark as any pull. And small files were copied at the ordinary urgency whatever their job's mark, behind the bytes that pulls had stored.

**Fix.** Such a request's mark is *pressing*. Its notice sorts first, a worker has spare slots for it alone, and all that its job copies goes first within the rate.
We first changed only the queue and the large files, and 19 of 20 were still refused. With the small files too, none of 20 was, and the median was 0.3 s. Each figure is one run of a development build on a busy machine.

**Test.** `a_purge_does_not_wait_behind_the_repositories_that_are_being_pulled`.

**Cost.** Copying may run two seconds ahead of its rate, where it was one. Pressing marks wait for format level five.
