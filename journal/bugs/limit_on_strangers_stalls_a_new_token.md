# A hub's limit on strangers stalls a token's public reads (open)

**How it showed.** The hub gave a 429 to requests without a token. With a new or due token, huggingface_hub failed after 119 s.

**Found by.** An attack on a recent fix.

**Cause.** A public read is first tried without the token, and that try is repeated for 20 s.

**Fix.** None is in place. Left to try: do not repeat a try that has a token to fall back on.

**Test.** The script of this name, in `lab/scenarios/known-issues/`.

**Cost.** None.
