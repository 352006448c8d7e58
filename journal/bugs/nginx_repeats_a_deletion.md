# nginx sent a deletion twice, and the second took a later push

**How it showed.** A gateway died between making a deletion and answering. nginx sent it to the next gateway, which deleted the repository that a push had made meanwhile.

**Found by.** A test of the recipes with real proxies.

**Cause.** nginx takes every PUT and DELETE for idempotent, and repeats it if it still has the body.

**Fix.** The recipe sends each such request through a location with `proxy_next_upstream off`. That location tries another gateway itself, and only while `$upstream_bytes_sent` shows that none
was sent a byte. [The options](../edge.md#when-gateways-die) are in the journal.

**Test.** `a_write_of_any_method_and_length_is_sent_once` and `a_write_whose_gateway_is_killed_is_not_made_by_another`, on both proxies. `a_dead_gateway_fails_no_request` shows that writes still find a living gateway.

**Cost.** A write whose gateway dies gets a 503. nginx receives a PUT whole before it passes it on, if that has under 100,000 bytes or no stated length.

**Without the recipe.** huggingface_hub gives each request an id. A gateway leaves that of a PUT or a DELETE in a memo before it acts, and answers a second one with a 503 (`gateway/src/compat/repeated_writes.rs`).
That costs such a request a read and a commit, for which it waits two seconds at most. `a_deletion_that_a_proxy_repeats_does_not_take_a_later_push` failed before it.
curl and most other clients send no id. S3's clients do, but a memo for each PUT would add a commit to every write, and their own retries repeat a deletion just the same.
