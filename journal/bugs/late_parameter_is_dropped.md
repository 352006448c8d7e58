# A query's 257th parameter was dropped

**How it showed.** A commit with `create_pr=1` after 256 other parameters went to the branch.

**Found by.** A stress test with large input.

**Cause.** The bound on a query's memory cut it short in place of refusing it.

**Fix.** Such a query gets a 400 (`gateway/src/request.rs`).

**Test.** `no_parameter_of_a_long_query_is_ignored` in `lab/scenarios/tests/store/attacks/exhaustion.rs`.

**Cost.** None.
