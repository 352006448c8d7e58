# A token whose end the hub stated never ended

**How it showed.** A token with `auth.expiresAt` read and committed after that date, once the hub was off.

**Found by.** A test of rights during a migration.

**Cause.** The field was dropped when `whoami` was parsed.

**Fix.** It becomes the end of the token's scope. Each examination takes the hub's present date, and an import keeps it. A date that cannot be read makes the token's rights unknown, which blocks the switch by name.

**Test.** `a_token_keeps_the_end_that_the_hub_states`.

**Cost.** The digest of the hub's answer changes, so each token in use is examined once after the upgrade. The laps and `verify` give older records their end. Where the hub is off already, nothing can.
