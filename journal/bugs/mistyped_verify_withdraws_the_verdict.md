# A mistyped `verify --account` withdrew the verdict

**How it showed.** After `verify` had released the legacy hub, a run with a mistyped account said only that the name selects nothing. A node without the hub was then not ready.

**Found by.** A tester of the operator's tools.

**Cause.** Any problem in a partial run withdrew the verdict, and a name that selects nothing is reported as a problem.

**Fix.** A partial run whose only problems are such names decides nothing (`migration/src/report/verify.rs`).

**Test.** `a_name_that_selects_nothing_does_not_withdraw_the_verdict`.

**Cost.** None.
