# A token that the hub had revoked worked whenever the hub was slow, down or off

**How it showed.** Thirty lifetimes after their revocation, tokens deleted a repository while the hub was slow, and read new files while it
was down and after it was off.

**Found by.** The review of 89b5310.

**Cause.** The hub was asked about a token only when that was shown, so its holder chose the moment.

**Fix.** Every legacy token is kept encrypted, as untried ones were, until a node goes without the hub. That is later than the first
`verify` that passes, because operators are told to run it again. Workers ask about each token in the background and before a switch, and
`verify` examines them all. One that has ended is still asked about, since the refusal may have been false. A deletion, a purge, a change to
public and a public duplicate of a private repository need a fresh yes.

**Test.** `a_token_that_the_hub_revokes_ends_without_being_shown_again`, `a_token_is_tried_again_at_a_switch_and_in_verify`,
`what_cannot_be_undone_needs_a_fresh_yes_and_reading_does_not` and `a_member_whom_the_hub_has_made_a_reader_deletes_nothing`.

**Cost.** Those four acts get a 503 while a hub that is still needed does not answer, even in switched repositories. Each worker sends the
hub up to twenty `whoami` requests a second, and `verify` about seven requests for each token. The hub's operator token and the metadata
together now reveal every legacy token. The record of an untried token has one more field at its end. No speed was measured.
