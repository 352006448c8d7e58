# An earlier yes of the legacy hub's undid a later no

**How it showed.** The hub's yes about a token was delayed, the token was revoked, and `verify` recorded that. The yes then arrived, and the token
worked for good once the hub was off. Likewise a gateway gave back the right to write that `verify` had just found a member to have lost.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Whichever answer was stored last won. And a gateway reused its own trial of a token for ten minutes, whatever other nodes had seen since.

**Fix.** An answer is stored together with what the record has lost since it was asked for (`Accounts::adopt_as_of`). A trial that let a token write
is not reused while the record says that it may not.

**Test.** `a_slow_yes_does_not_undo_a_later_no` and `a_gateways_old_trial_does_not_undo_a_demotion_that_verify_found`.

**Cost.** One more read of the metadata for each examination. A token in use that only the operator keeps from writing is tried once in each lifetime.
No speed was measured.
