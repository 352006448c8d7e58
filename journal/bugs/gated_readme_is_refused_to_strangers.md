# A gated repository's README is refused to strangers

**How it showed.** The legacy hub shows it to everyone. Before the switch, a gateway redirected a stranger to a URL that got a 403. 0.2 served it.

**Found by.** An attack on a recent fix.

**Cause.** [A URL ends with its holder's right](../urls-end-with-their-token.md) to read the whole repository, which a stranger never had.

**Fix.** If the hub gives an outsider's file to a request without a token too, its URL is bound to nobody. It ends when it expires or the repository becomes private, as it does at its switch.
Such a file gives no receipt. One for a large file would have counted as the hub's yes to the whole repository.

**Test.** `what_the_hub_shows_past_a_gate_is_served_to_strangers_until_the_switch`, for a small file and a large one.

**Cost.** One more request to the hub for an outsider's file, unless the hub has let that token through the gate within a lifetime.
