# An overload is noticed late (open)

**How it showed.** Commit f542d69 left the first five seconds of an overload out of the admission test. With them, 83% of short
downloads' bytes are on time on the slowest link, where the test asks for 90%.

**Found by.** The review of 89b5310.

**Cause.** A gateway holds downloads only once their number keeps growing and the same downloads have slowed. In the model that
took 4.5 to 5.5 s.

**Fix.** None. Fewer windows of proof changed nothing. Remembering that downloads had slowed in an earlier window passed on the
slowest link, but left 0.54 of the next on time, where 0.6 is asked. The loosest thresholds gave 0.59, and one of them held slow
clients on an idle link, which another test forbids. For three seconds that overload looks like a fixed number of clients. Holding
is off by default.

**Test.** `that_holds_from_the_first_second_of_an_overload` has the original assertions and workload, and is expected to fail.

**Cost.** None.
