# After a direct swap of names, a private file got a public URL

**How it showed.** A private and a public repository swapped names on the legacy hub, past the gateways. A member's URL for the private file then outlived his token.

**Found by.** An attack on a recent fix.

**Cause.** A forwarded `resolve` did not compare the hub's `_id` with the record, so its URL was judged by the name's former repository.

**Fix.** It compares them [once for each commit or file](../names-change-hands.md), and corrects the record. An earlier fix, which asked for each public file without a token first, was undone because it held honest reads.

**Test.** `a_private_files_url_ends_with_its_token_after_a_swap_of_names_on_the_hub` and `a_read_goes_on_while_the_hub_does_not_say_whose_name_it_is`.

**Cost.** One more request to the hub for each gateway, commit and `--legacy-token-lifetime`, if a public repository is read with a token.
