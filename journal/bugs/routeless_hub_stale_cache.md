# A plain 404 from the legacy hub's proxy made huggingface_hub return its older file

**How it showed.** Before the switch, the legacy hub was away for five seconds, and its proxy answered 404 for want of a route. `hf_hub_download` and `snapshot_download` returned
the version before an acknowledged overwrite, with no error. A plain 400 or 403 did the same.

**Found by.** A tester of the clients.

**Cause.** A gateway passes on the status of the hub's refusal. The [guard](../stale-caches.md) disguised only those statuses that mean a failure, but the library falls back on its cache
after every error except `RevisionNotFound` and `EntryNotFound`.

**Fix.** The guard also takes it for a failure if the hub's 404 names nothing as absent, or if another refusal of the hub's has neither a code nor a message. A 401 is passed on as before.

**Test.** `no_release_hides_a_refusal_by_the_legacy_hubs_proxy_behind_its_cache` in `lab/scenarios/tests/clients/stale.rs`, and
`a_refusal_is_explained_by_a_code_or_a_message_but_a_404_only_by_an_absence` in `crates/legacy/tests/awkward_hubs.rs`.

**Cost.** Such a download fails at once, with the guard's obscure error, and is not held as it is for a 503. A proxy that speaks as the hub does is still believed, like any [denial](../../docs/reference/promises.md):
one that answers 401, gives a reason for its 403, or refuses to say whose a token is with a 403. The library then uses its cache, as it does for anyone who has lost access.
