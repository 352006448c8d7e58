# A false denial during a pause excused a token from its trial

**How it showed.** The migration was paused, and the hub denied a private repository for a moment while a limited token was first seen. The copy returned. Later the hub lost the
repository, and it was salvaged. The token read it.

**Found by.** An attack on the fix of [`late_token_hangs_on_salvaged_copy`](late_token_hangs_on_salvaged_copy.md).

**Cause.** No token is tried on a copy that is set aside. A worker makes up for that when the copy returns, but none runs during a pause.

**Fix.** During a pause, the node that brings the copy back tries its owner's tokens, in the background. That left a gap if the node died, or if the pause came just after the return.
So a token that passes over a copy which is set aside now leaves an excuse with it, and a trial removes that (`migration/src/excuses.rs`). If a salvage finds one from before the
copy's last return, that token has no rights in the repository. A token that comes just after the return finds the copy by [its mark](paused_copy_widens_token.md).

**Test.** `a_token_is_tried_on_a_copy_that_returns_during_a_pause` and `a_token_that_misses_its_trial_on_a_copy_that_returns_gains_nothing_by_a_salvage`.
`and_loses_nothing_if_a_worker_makes_up_for_it` is the control.

**Cost.** An honest token that misses its trial in this way needs `import-tokens --only` after the salvage. That includes one that came after a true loss, if a stale answer then brought
the copy back for a moment. A new token costs two reads for each of its owners' names that was deleted or set aside before its switch, and a small record in the new table `migration-excuse`
for each such copy. A return costs one read, and during a pause one request to the hub for each token. An import costs two or three more reads. None of this was measured.
