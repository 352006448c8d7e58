# Verify passed without asking about tokens while `whoami` was down for users

**How it showed.** `whoami` answered 503 to all but the operator. `verify` passed, so a revoked token outlived the hub. And where `whoami` answered
in an unknown form, a switch waited 10 s and `verify` 40 s.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** An outage and an answer in an unknown form were one error. So the first was excused, and the second was repeated for 10 s each time.

**Fix.** The second is now an error of its own, which is returned at once. Only that, or a refusal of the route, excuses `verify`.

**Test.** `verify_does_not_pass_while_whoami_is_down_for_users`.

**Cost.** `verify` fails during such an outage, and must be run again.
