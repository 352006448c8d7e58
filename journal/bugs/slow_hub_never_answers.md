# A slow legacy hub never answered through a gateway

**How it showed.** The legacy hub took 4.5 s to resolve a path. huggingface_hub worked against it directly, and through a gateway failed
after two minutes.

**Found by.** The review of 89b5310.

**Cause.** The gateway gave up its first request after 3 s, and the second needed 4.5 s more. After 7 s the client was sent round to begin
again.

**Fix.** The first request goes on beside the second, and the earlier answer counts. That left a hub which takes longer than a round of
7 s. So a node keeps an answer that comes too late for its round, and gives it to a later round with the same path and headers, if the
round's number shows that the download began first (`gateway/src/compat/late_answers.rs`). Such a HEAD takes about 15 s, or longer if a load balancer
sends its rounds to other nodes. A balancer that adds an unknown header with a new value to each request defeats this.

**Test.** `a_resolve_that_is_sent_twice_takes_whichever_answer_comes` in `crates/legacy/tests/awkward_hubs.rs`, and the two tests in
`crates/gateway/src/compat/stale_cache.rs`.

**Cost.** A resolve that takes over 3 s holds two requests to the legacy hub. A node keeps the headers of up to 1,000 late answers.
