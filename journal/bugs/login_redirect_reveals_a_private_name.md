# A redirect to the login page gives a private name away

**How it showed.** The legacy hub sent strangers to its login page. With a cookie, a stranger got that 302 for a missing repository, and the gateway's 401 for a private one that had switched.

**Found by.** An attack on the fix for [passed routes that revealed private names](passed_routes_reveal_private_names.md).

**Cause.** Only a 401, 403 or 404 counted as the hub's denial. After any other answer the gateway refused in its own words.

**Fix.** An answer also counts as a denial if a made-up name gets the same status and the same redirect. And where the hub's answer cannot be relayed, because it may be the repository's own page, the gateway asks for the made-up name and puts the real one back in the reply.
To do only the second would be simpler, but that reply cannot be compressed, and its ETag is of another text. Either would tell it from a missing name's.

**Test.** `a_hub_that_sends_strangers_to_its_login_gives_no_private_name_away`, with a redirect and with a 200.

**Cost.** Up to three more requests to the hub, for a stranger who asks for a private repository.
