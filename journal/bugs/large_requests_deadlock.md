# Large requests waited for each other's memory

**How it showed.** With 64 MiB of `request_memory`, one commit of 25,000 files succeeded, and of eight at once none did. The node was idle until they got 503s, after four minutes.

**Found by.** A stress test.

**Cause.** A request may grow to half of the budget, but the one that was meant to get through could have no more than it left free. The others held half, so it stopped at a quarter. The unit test's requests needed a fifth.

**Fix.** Half of the budget is [kept for the largest request](../request-budget.md#a-request-that-can-always-end), on the hub's address and on S3's.

**Test.** `charges_that_grow_side_by_side_all_finish` in `crates/runtime/src/budget.rs`, and `large_commits_that_each_fit_in_memory_all_end` in `lab/scenarios/tests/store/attacks/exhaustion.rs`.

**Cost.** One account's many small requests get a quarter of the budget, where they had half.
