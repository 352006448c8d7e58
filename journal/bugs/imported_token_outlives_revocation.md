# An imported token outlives its revocation if no gateway has seen it (open)

**How it showed.** A token was imported, and then revoked on the hub without having been shown to a gateway. `verify` passed without naming it, and
it read a private file once the hub was off.

**Cause.** An import sends only the token's hash, so the hub cannot be asked. The same holds for a token that was last shown to an earlier
release, or under an earlier operator token.

**Fix.** None yet. `verify` should name such tokens. Until then, end them with `tessera token revoke`.

**Test.** `lab/scenarios/known-issues/security/imported_token_outlives_revocation.py`, which is expected to fail.

**Cost.** None.
