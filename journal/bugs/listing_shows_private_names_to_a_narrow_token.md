# A listing showed private repositories to a token that may not read them

**Found by.** A lead from a test of rights during a migration, confirmed with real processes.

**How it showed.** A token covered all of an organisation's repositories, by name. A new private one was made. The token's listings showed its name and head, until it tried to read it or a worker tried the token there.

**Cause.** [The hub's list for that token](listing_omits_what_a_limited_token_may_read.md) was read only where the token's record said no. A yes is a guess too.

**Fix.** Before the switch, that list is read for every page with a private repository. One that it omits is shown only if the record says yes and the hub lets the token read it. After one refusal the list decides the rest of the page, and after eight permissions the record does.

**Test.** `a_listing_hides_what_a_token_may_not_read_before_its_limit_is_known`.

**Rejected.** To let the list decide alone would hide a user's newest repository behind a stale list, and all of them on a hub that lists no private ones to users.

**Cost.** Such a page takes one to three more requests to the hub, in the user's name.
