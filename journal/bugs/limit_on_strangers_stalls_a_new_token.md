# A hub's limit on strangers stalled a token's public reads

**Found by.** An attack on a recent fix.

**How it showed.** The hub gave a 429 to requests without a token. With a new or due token, huggingface_hub failed after 119 s.

**Cause.** A public read is first tried without the token, and that try was repeated for 20 s.

**Fix.** A try that has a token to fall back on is not repeated after a 429.

**Test.** `a_limit_on_strangers_holds_up_no_public_read_with_a_new_token`.

**What remains.** Requests that have no token all share the gateway's address, and so its limit.
