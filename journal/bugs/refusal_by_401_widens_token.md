# A hub that refused with 401 made a narrow token look whole

**How it showed.** A token for one repository was refused in another with a 401. That repository switched all the same, and the token then
read and overwrote it.

**Found by.** The review of 89b5310.

**Cause.** Only a 403 or a 404 counted as a refusal about rights.

**Fix.** A 401 counts too, on the same conditions: the operator is let in twelve times, and the token is refused as often.

**Test.** `a_token_that_is_refused_with_a_401_is_limited`.

**Cost.** Up to 26 more requests when a token is tried and gets a 401. It was not measured.
