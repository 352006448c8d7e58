# A start without the hub kept its release from being withdrawn

**How it showed.** After `verify`, a node was once started without the legacy hub, and then with it again. A restore gave a file up, and `migrate status` still said that the hub could be turned off, although it had the only copy.

**Found by.** A tester of the fixes.

**Cause.** [The release was withdrawn](given_up_files_keep_the_verdict.md) only in a store that was not detached, and a store stays detached when its nodes get the hub back.

**Fix.** It is withdrawn in any store (`migration/src/after_loss.rs`). Whether a node may serve without the hub does not depend on it.

**Test.** `giving_files_up_withdraws_the_release_of_a_hub_that_was_once_detached` in `lab/scenarios/tests/migration/restores.rs`.

**Cost.** A store whose hub is long gone is told once that the hub may have the files.
