# A purge took bytes that had moved since its user's listing

**How it showed.** An old checkpoint was listed, and then committed as `best`. The purge of its hash took `best`.

**Found by.** Reading the code.

**Cause.** A purge names only hashes, and was judged by the present listing alone.

**Fix.** `lfs-files` records the path that it shows to each token (`catalog/src/listed_paths.rs`). A purge gets a 409 if a branch or tag has the bytes under another path than its token was last shown. A new listing ends that.
An object that the token was never shown is judged as before, so a script may have its hashes from elsewhere. [The options](../unlisted-files.md#bytes-that-move-after-a-listing) say what remains.

**Test.** `bytes_that_have_moved_since_a_tokens_listing_are_purged_only_after_its_next`. `known_issue_a_shared_token_shares_its_listing` is expected to fail.

**Cost.** A record of 18 to 138 bytes for each object that has been listed. A page of 1,000 makes four more reads, and up to four writes if it shows its token something new. Not timed.

**Later.** [A listing from before the switch](purge_forgets_a_listing_before_the_switch.md) counts too.
