# Joining parts deadlocked a gateway, and hung other downloads

**How it showed.** On a gateway whose cache of tables was full, the completion of an upload in parts never ended. Every download that shared a pack with it hung too, and the gateway still said that it was ready.

**Found by.** A test of the system's limits.

**Cause.** `buffered` loaded the tables of later parts, and was not polled while the loop's body opened the present part's. A load that stood still kept its placeholder in the cache, and the body waited for that placeholder.

**Fix.** Every load behind a placeholder runs in a task of its own, through `tessera_runtime::Loader`. So does each caller who waits for it, since one of those takes over if the load fails. A hit starts no task. `clippy.toml` forbids the cache's own `get_or_insert_async`.
[The design page](../nothing-stands-still.md) has the other places, and what was considered.

**Test.** `crates/store/tests/store/standing_still.rs`, and the tests in `crates/runtime/src/loader.rs`.

**Cost.** One task for each miss. Not timed.
