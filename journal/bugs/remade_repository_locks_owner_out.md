# A deletion during a token's trial marked it as limited for good

**How it showed.** A repository was deleted, made and deleted again while a gateway tried its owner's token on it. None of her repositories
could switch afterwards.

**Found by.** The review of 89b5310.

**Cause.** The user was refused, the operator was let in, and the user was refused again. That was taken to show that the repository was
there throughout.

**Fix.** The name must have the same `_id` before and after the refusals.

**Test.** `a_repository_that_is_made_again_during_a_trial_does_not_make_a_token_limited`.

**Cost.** Two more requests when a token is tried and refused. It was not measured.
