# After a direct swap of names, public downloads got a 403

**How it showed.** They were redirected, and then refused, until a worker looked at those names. 0.2 did not judge a URL's holder, and so served them.

**Found by.** An attack on a recent fix.

**Cause.** A forwarded `resolve` does not compare the hub's `_id` with the record, so its URL is judged by the name's former repository.

**Fix.** Open, with no attempt. Left to try: reconcile the name before such a refusal.

**Test.** The script of this name, in `lab/scenarios/known-issues/`.

**Cost.** None.
