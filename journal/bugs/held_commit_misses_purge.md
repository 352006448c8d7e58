# A commit that is held and sent again misses a purge (open)

**How it shows.** Before the switch, the legacy hub answers a commit with 429, so the gateway holds it and sends it again. Meanwhile the bytes of its inline file are purged, and a reader still sees the old head.
The attempt that lands is sent seconds after the purge. The commit gets a 200, and its file reads 404.

**Found by.** A tester of the fix for [commits that are sent again](resent_commit_misses_purge.md), which did not cause it and does not cover it.

**Cause.** A commit looks for tombstones each time that it is given a parent. Below that, `Migration::send` (`migration/src/forward.rs`) waits for a seal, and repeats what the hub has turned away, without looking.

**Fix.** None has been tried. `send` could hand such a commit back to `race_for_branch`, to be held there, or call back before each attempt. Either changes how every forwarded commit is held.
Until then, commit the file again.

**Test.** `known-issues/lost/held_commit_misses_purge.py`, which is expected to fail.
