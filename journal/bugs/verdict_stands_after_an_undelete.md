# The verdict of `verify` stood after an undelete

**Found by.** A reading of the manual.

**How it showed.** A repository that was deleted during `verify` was not compared. After its undelete, `status` still said that the hub could go, with any commit that only the hub had.

**Cause.** Nothing withdrew the verdict.

**Fix.** An undelete withdraws it if the deletion came first and the hub answers, and warns either way. A round that is just ending looks again if the orders have changed since it began to add up.

**Test.** `an_undelete_withdraws_a_verdict_that_has_not_compared_its_repository`.

**Cost.** Such an undelete waits up to ten seconds for a hub that is off. One through a node without the hub withdraws nothing.
