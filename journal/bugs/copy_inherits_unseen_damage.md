# A copy was acknowledged on chunks that could not be read

**How it showed.** A bucket lost an object, or a bit of one, and no read had noticed. A duplicate of the repository, and a copy of
the file to another, were both acknowledged, and the copies read as errors. Their owner might have deleted a sound original elsewhere.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A copy read back only packs that were already marked as damaged.

**Fix.** Both read back every file first, unless `inspect_reused` is off (`store/src/chunked/inspection.rs`). Damage is recorded, and
the request fails as it does for damage that was known. Progress is marked [as a shard's is](inspected_shard_never_finishes.md), so a
client that hangs up and asks again goes on from there, on any gateway.

**Test.** `no_copy_is_acknowledged_on_damage_that_nobody_has_found` and
`a_copy_that_is_asked_for_again_goes_on_reading_back_where_any_node_stopped`.

**Cost.** A duplicate was instant, and now takes as long as a cold read of all its files. It fails while a cell that holds any of
them is down. A slow one makes a commit for each pack of each file. Time was not measured.
