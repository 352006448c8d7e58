# A held listing waited for trials whose gateway had died

**Found by.** A lead from an attack on a recent fix.

**How it showed.** A new token's listing was held for two minutes, and then got a 503.

**Cause.** Each try went by the record from the request's arrival, and only an arrival began a round.

**Fix.** Each try reads the record again, and takes the round over once its lease has ended.

**Test.** `a_held_listing_takes_over_the_trials_of_a_gateway_that_has_died`.
