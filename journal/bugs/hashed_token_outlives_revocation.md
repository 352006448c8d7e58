# A token of which only the hash is known outlives its revocation (open)

**How it showed.** The hub's operator token was changed, so a kept token could no longer be decrypted. The hub then revoked that token, and it went on working once the hub was off.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A hub answers only to a token's text. It is the same for a token that was imported as a hash, or last shown to version 0.1. Those two are also never tried, so they keep the
rights that the operator or that version gave them until they are shown.

**Fix.** None is possible without refusing honest tokens. A revoked token and a valid one that are both idle cause the same requests and get the same answers, so whatever ends the one
ends the other, and importing a hash exists to keep the other. `verify` names them all, to be imported whole or revoked. A kept token that cannot be read does
[gain nothing at a switch](changed_operator_token_skips_trials.md).

**Test.** `lab/scenarios/known-issues/security/hashed_token_outlives_revocation.py`, which is expected to fail.

**Cost.** None.
