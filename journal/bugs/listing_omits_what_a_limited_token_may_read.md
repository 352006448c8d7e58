# A listing left out what a limited token may read

**How it showed.** From the cut-in on, a list of repositories lacked every private one that the hub shows to a guest or a fine-grained token.

**Found by.** A test of rights during a migration.

**Cause.** The operator's list was filtered by the token's record alone.

**Fix.** Where the record says no to a private repository that has not switched, the hub's list for that very token decides (`rights/own_lists.rs`). It is read as far as the operator's page reaches, from a bookmark.

**Test.** `a_listing_shows_a_guest_and_a_limited_token_what_the_hub_does`.

**Rejected.** One question for each private repository, which is up to a thousand for a page. Remembering the user's list, which would hide a repository that was made a moment ago.

**Cost.** A page with somebody else's private repository takes one to three more requests. A gateway without the bookmark reads the user's list from its start, and so does a page on which the user sees nothing.
