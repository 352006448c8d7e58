# A gateway that is short of connections makes huggingface_hub return its older file

**How it showed.** The legacy hub paused, and held requests filled `--max-connections`. The gateway closed the connection of a held HEAD, and releases 0.25.2 and 2.9.0 returned the older file from their cache.

**Found by.** A tester of real clients.

**Cause.** Room is made by closing the longest silent connections, and a held request is silent. It got no answer, which the library takes as leave to use its cache.

**Fix.** A held HEAD or listing of the library's is first given the failure that [no release swallows](../stale-caches.md) (`gateway/src/compat/stale_cache.rs`). Nothing is waited for, so the limits hold as before.
A connection that is closed before its request has been read, or in the middle of a reply, still looks like [a dead gateway](dead_gateway_stale_cache.md).

**Test.** `the_library_is_answered_before_its_connection_is_closed_to_make_room` in `crates/tessera/src/node/listener.rs`.

**Cost.** Release 0.36, which asked again after a closed connection, now fails like the others.
