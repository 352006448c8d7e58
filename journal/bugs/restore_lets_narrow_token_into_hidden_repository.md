# A restore let a narrow token into a hidden repository

**How it showed.** The legacy hub limited a token to one repository. Another switched and was made private, and the token got a 404 there. After a restore from before that switch,
gateways kept that repository private, but served its files to the token.

**Found by.** A test of rights across restores.

**Cause.** For a token with unknown limits, a gateway asked the hub whether it may read. The repository was still public there, so the hub said yes to anyone.

**Fix.** In a repository that a restore keeps private, such a token reads only if the hub lets it write. Tokens whose rights are known are judged as before.

**Test.** `a_restore_lets_no_narrow_token_into_a_repository_that_was_hidden`.

**Cost.** A token with unknown limits that can only read is refused there, as it was before the restore. `migrate import-tokens` can state its scope.
