# A deletion undid a purge

**How it showed.** A file was purged after the switch. The repository was then renamed on the legacy hub directly, and deleted through a gateway. Once the collector had run, the file was served under the new name, and was migrated.
A rename here had the same effect as the deletion.

**Found by.** A tester's script. Reading the code found the rename.

**Cause.** The index of purges names the copies that have the tombstone, so that an upload in any of them ends the purge. A purge stood only while one of them still had it, and the collector had cleared the last.

**Fix.** A purge also stands if its copy was deleted or renamed, and no other shows an upload (`hub-takeover/src/purge/index.rs`).
A drop hands its tombstones to a nameless successor, and a deletion could have done so. But a purge that came between that step and the deletion would have been lost, and so would those of deletions that were made already.

**Test.** `a_purge_outlives_its_copy_if_the_hub_shows_the_repository_under_another_name`.

**Cost.** If the file was uploaded here again before the deletion or the rename, the hub's repository under its other name still lacks it. That upload never reached the hub, and another one brings it back.
