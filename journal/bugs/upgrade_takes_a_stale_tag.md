# A stale hub moved back a tag that version 0.1 had copied

**How it showed.** A tag was made again at a newer commit, and version 0.1 copied it. After the upgrade a stale hub listed it at the older commit, and the repository switched so.

**Found by.** A tester of the fixes.

**Cause.** Refs that 0.1 imported are [doubted as after a restore](upgrade_blames_forwarded_deletion.md). That knows where a tag once stood only from records, and 0.1 wrote none.

**Fix.** Such a tag is never excused while it is still listed (`migration/src/backwards.rs`).

**Test.** `a_stale_hub_does_not_move_back_a_tag_that_version_0_1_copied` in `lab/scenarios/tests/migration/first_release.rs`.

**Cost.** A tag that was truly moved back or aside through 0.1, after it had been copied, needs a waiver of `went-backwards`.
