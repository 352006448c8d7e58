# A token of which only the hash is known outlived its revocation

**How it showed.** The hub revoked a token that had been imported as a hash, or that could not be decrypted after a change of the operator's token. It went on working once the hub was off.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A hub answers only to a token's text. A revoked token and a valid one that are both idle cause the same requests.

**Fix.** `TESSERA_LEGACY_FORMER_TOKEN` decrypts the texts that are kept. A key that does not come from the hub's operator token would have needed no setting, but would let a backup reveal every user's token. By [the rule](../stating-what-is-unseen.md), `verify` fails for any token whose text it still lacks, until that is presented, imported whole, revoked or waived.

**Test.** `a_token_that_is_known_only_by_its_hash_is_shown_revoked_or_waived` and `a_revocation_is_not_missed_after_a_change_of_the_operators_token`.

**Cost.** One more secret in the settings. An operator who imports hashes must waive `unknown-rights` for `tokens`.
