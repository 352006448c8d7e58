# A slow legacy hub never answered through a gateway

**How it showed.** The legacy hub took 4.5 s to resolve a path. huggingface_hub worked against it directly, and through a gateway failed
after two minutes.

**Cause.** The gateway gave up its first request after 3 s, and the second needed 4.5 s more. After 7 s the client was sent round to begin
again.

**Fix.** The first request goes on beside the second, and the earlier answer counts. A hub that takes between 7 and 10 s still works only
directly.

**Test.** `a_resolve_that_is_sent_twice_takes_whichever_answer_comes` in `crates/legacy/tests/awkward_hubs.rs`.

**Cost.** A resolve that takes over 3 s holds two requests to the legacy hub.
