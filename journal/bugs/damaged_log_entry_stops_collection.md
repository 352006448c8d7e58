# One damaged entry of the deletion log failed every collection

**How it showed.** `a_skipped_fsync_is_caught` failed in CI. Its planted bug had let a blackout tear an entry of the deletion log. Every `gc
run` then ended with status 6, so torture gave up before its audit, and never saw the packs that were lost. A disk's damage to an entry
would do the same to a sound build.

**Found by.** The torture test.

**Cause.** A collection reads the entries only to merge them, and yet it failed at one that it could not decode, before it had tidied the
other logs or checked the suspect packs. The error also advised removing the entry, which is safe only once the store's nodes have stopped.

**Fix.** An entry that is not whole counts as one that is not found. A collection warns of it and leaves it alone. A restore, which needs
it, stops before it claims anything and points to the way out in docs/operate/backup.md. Torture now also audits a store that did not recover, and
still fails that run. It also fails a run whose last collection warns of a damaged entry, as it did while that was an error.

**Test.** `a_damaged_entry_stops_no_collection_and_a_restore_says_how_to_get_past_it`.

**Cost.** Such an entry no longer shows in `gc run`'s status, only in the node's log, and a restore's refusal for it is now retryable.
