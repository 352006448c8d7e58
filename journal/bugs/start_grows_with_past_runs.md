# A start needed memory for every past process times the square of the number of groups

**How it showed.** With 32 etcd groups and the keys of 4,000 past processes, a node needed 433 MB to start, and not 67.

**Found by.** A tester of the fix for [`unnoticed_loss_hides_repositories`](unnoticed_loss_hides_repositories.md), which caused it.

**Cause.** All that each group remembered of each other group was held at once.

**Fix.** Each page is folded at once into the furthest that each run was seen (`etcd/neighbours.rs`).

**Test.** `only_the_furthest_that_a_run_was_seen_is_kept`, which checks the folding and measures no memory.

**Cost.** Memory still grows with past processes times groups, and a start still reads all of their keys, which are never removed.
