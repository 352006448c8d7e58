# An imported token outlived its revocation if no gateway had seen it

**How it showed.** A token was imported, and then revoked on the hub without having been shown to a gateway. `verify` passed without naming it, and
it read a private file once the hub was off.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** An import sent only the token's hash, so the hub could not be asked.

**Fix.** An import sends the token itself, which is kept encrypted like one that was shown. It is then asked about in the background, and tried before each
switch and in `verify`. No more is possible for a token of which only the hash is known, because a hub answers only to the text. That is one that is imported as
`sha256:`, or was last shown to version 0.1 or under an earlier operator token. `verify` names those in a note, and importing them whole puts them right.

**Test.** `an_imported_token_ends_when_the_hub_revokes_it_or_else_verify_names_it`.

**Cost.** Tokens now cross the admin connection, as the operator's own does. The audit log leaves them out. A node of an earlier release refuses the new field, so
import through one that has been upgraded. `verify` reads every token's record once more. No speed was measured.
