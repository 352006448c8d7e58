# A false denial during a pause excused a token from its trial (partly open)

**How it showed.** The migration was paused, and the hub denied a private repository for a moment while a limited token was first seen. The copy returned. Later the hub lost the
repository, and it was salvaged. The token read it.

**Found by.** An attack on the fix of [`late_token_hangs_on_salvaged_copy`](late_token_hangs_on_salvaged_copy.md).

**Cause.** No token is tried on a copy that is set aside. A worker makes up for that when the copy returns, but none runs during a pause.

**Fix.** During a pause, the node that brings the copy back tries its owner's tokens, in the background.

**Test.** `a_token_is_tried_on_a_copy_that_returns_during_a_pause`.
`a_token_is_tried_on_a_copy_that_returns_just_before_a_pause` shows what remains, and is expected to fail.

**Cost.** One read for each return, and during a pause one request to the hub for each token. If that node dies, or the pause or the token comes just after the return, the trial
waits for a worker, and [a loss can come first](token_after_loss_is_untried.md).
