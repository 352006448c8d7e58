# `verify` compared the store with itself

**How it showed.** `--legacy` named the hub's public host, as the README's example did, and that name was then pointed at the
gateways. `verify` passed, although a late commit existed only on the real hub.

**Found by.** The review of 89b5310.

**Cause.** A gateway speaks the hub's protocol, takes its operator's token, and has the same repositories with the same ids.
Nothing told it from the hub.

**Fix.** Every request to the legacy hub carries a mark that is derived from the store's secret, and a gateway answers a request
with its own mark by a 508 that says what to correct (`tessera/src/node/own_requests.rs`). To the caller that is a hub which is
down, and never an absence. A restored or copied store has the same mark.

**Test.** `a_store_is_never_taken_for_its_own_legacy_hub`.

**Cost.** One more header, `X-Tessera-Store`, to the legacy hub and to the addresses that it hands out. A proxy that strips it, or
a gateway of an earlier release, defeats the check.
