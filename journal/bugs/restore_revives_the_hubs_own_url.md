# A restore lets the hub's own URL serve a purged file

**How it showed.** A URL that the legacy hub had signed got a 410 after a purge, and the file's bytes after a restore. So does one whose file 0.2 purged.

**Found by.** An attack on a recent fix.

**Cause.** Only a user's purge [marks the file's hash](hubs_own_url_outlives_purge.md) for such URLs. The purge that a restore repeats does not.

**Fix.** A gateway that is first asked for such a URL looks through the tombstones of the hub's repositories, and remembers those that have no mark (`hub-takeover/src/purge/unmarked.rs`).
So it does not matter who made them. It looks again when the format level rises, which is when 0.2 can make no more. To have each purger leave a mark would have needed a hub in a restore's settings, and a pass over old stores besides.

**Test.** `a_url_from_the_hub_itself_ends_with_a_purge_that_a_restore_repeats`.

**Cost.** The first such request to each gateway waits while it reads every tombstone and its mark. It keeps 32 bytes for each unmarked one. Not measured.
If that repository is deleted and cleared, a restarted gateway [serves the URL again](hubs_own_url_outlives_its_repository.md).

**Since then.** [A wider rule](hubs_own_url_outlives_its_repository.md) has replaced this search.
