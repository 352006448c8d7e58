# After a direct swap of names, a private file got a public URL

**How it showed.** A private and a public repository swapped names on the legacy hub, past the gateways. A member's URL for the private file then outlived his token.

**Found by.** An attack on a recent fix.

**Cause.** A forwarded `resolve` does not compare the hub's `_id` with the record, so its URL is judged by the name's former repository.

**Fix.** Open, with no attempt. Left to try: confirm the record before signing, which costs a request to the hub.

**Test.** The script of this name, in `lab/scenarios/known-issues/`.

**Cost.** None.
