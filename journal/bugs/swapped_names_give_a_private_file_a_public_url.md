# After a direct swap of names, a private file got a public URL

**How it showed.** A private and a public repository swapped names on the legacy hub, past the gateways. A member's URL for the private file then outlived his token.

**Found by.** An attack on a recent fix.

**Cause.** A forwarded `resolve` does not compare the hub's `_id` with the record, so its URL is judged by the name's former repository.

**Fix.** Where the record is public, a file is asked for without a token, by path or by hash. If that fails and the caller's token succeeds, the record is checked with the hub and corrected before a URL is signed
(`hub-takeover/src/forward/visibility.rs`). That also covers a repository that was hidden or made again on the hub directly, and a swap before `migrate start`.
To confirm the record for every read would have doubled the requests to the hub.

**Test.** `a_private_files_url_ends_with_its_token_after_a_swap_of_names_on_the_hub` and `a_private_files_url_ends_with_its_token_after_a_remaking_on_the_hub`.

**Cost.** The hub's log no longer shows who read a public file. A hub that refuses or limits reads without a token gets three requests for such a read in place of one. A read that fails, or a batch of absent files, is sent twice.
