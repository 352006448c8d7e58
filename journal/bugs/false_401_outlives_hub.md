# A false refusal ended an honest token for good

**How it showed.** One false 401 during the last `verify` ended a token, and no import brought it back once the hub was off. And when a hub that never
named the operator was retired behind a front door that answers 403, the workers ended every token.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A refusal is put right by the next question, and there was none. A hub that had lost all its tokens was recognised only by
`whoami` of the operator's.

**Fix.** A refusal still counts at once, but the hub is then asked twice more. Where it has never named the operator, its refusal of an empty
listing shows that it has forgotten that token too. A hub that refuses one token steadily until it is off cannot be told from one that
has revoked it. That user needs `tessera token create`.

**Test.** `one_false_refusal_in_the_last_verify_locks_nobody_out` and
`a_hub_that_is_retired_behind_a_403_ends_no_token_though_it_never_named_the_operator`.

**Cost.** Two requests for each token that ends, and one for each refused token while the operator has not been named. No speed was measured.
