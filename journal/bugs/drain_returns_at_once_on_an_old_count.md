# A second drain said "drained" on the count of the first

**Found by.** A test of the operator's tools.

**How it showed.** Machines were drained, activated, written to and drained again while the worker was down. The command exited with 0, and they held the only copies.

**Cause.** The worker's report had the disk's state, which was `Draining` both times.

**Fix.** Each change of a disk's state draws a new number for its order. The report has the number that it counted under, and whether the disk was silent, and a disk is drained only if both still hold.

**Test.** `a_second_drain_does_not_go_by_the_count_of_the_first`.

**What is left.** A node or disk server of level five drops the number, so the fault remains until the upgrade has ended.
