# A commit that was held and sent again missed a purge

**How it showed.** Before the switch, the legacy hub answered a commit with 429, so the gateway held it and sent it again. Meanwhile the bytes of its inline file were purged, and a reader still saw the old head.
The attempt that landed was sent seconds after the purge. The commit got a 200, and its file read 404.

**Found by.** A tester of the fix for [commits that are sent again](resent_commit_misses_purge.md), which did not cause it and did not cover it.

**Cause.** A commit looked for tombstones each time that it was given a parent. Below that, `Migration::send` waited for a seal, and repeated what the hub had turned away, without looking.

**Fix.** An attempt has two steps (`migration/src/forward.rs`): all its waiting, and then the sending. A commit looks for tombstones between the two (`hub/src/forwarded/writes.rs`).
It notes its purged files again only if a purge has deleted those notes, since each noting leaves an entry in the file log for good.
A purge can still come [while the last attempt is on its way](resent_commit_misses_purge.md).

**Test.** `a_commit_that_is_held_heeds_a_purge_that_has_come_meanwhile`.

**Cost.** A commit that is held reads its files' tombstones up to ten times a second, and one with purged files reads their notes too. Not measured.
