# A download from the legacy hub left out the headers that the hub had asked for

**How it showed.** A hub's LFS batch gave a download a `header`, and its URL refused requests without it. No large file could be read from that hub.

**Found by.** A reading of the code.

**Cause.** Only the action's URL was kept.

**Fix.** The headers are kept and sent with it, under the rule that uploads have: the operator's token goes to the hub alone (`legacy/src/http/link.rs`). Headers that were given to a user are not kept.

**Test.** `a_download_has_the_headers_of_its_action_but_takes_our_token_to_no_stranger` in `crates/legacy/tests/awkward_hubs.rs`.

**Cost.** On such a hub, a URL that came from a user's batch, from `resolve` or from another gateway is refused once, and then asked for again.
