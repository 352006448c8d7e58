# A URL from the hub itself outlives a purge

**How it showed.** A URL that the hub had signed before the cut-in served its file through a gateway after the purge.

**Found by.** A reading of the fixes for passed routes, and then its script.

**Cause.** It names no repository, and no gateway has [tied it to one](purged_file_served_by_passed_url.md).

**Fix.** A purge in one of the hub's repositories marks the file's hash. A passed reply that belongs to no repository or space gets a 410 if its ETag is marked.
Spaces' URLs are now tied too, in redirects and in batches. So anyone who has the same bytes elsewhere gets a working URL by asking again.

**Test.** `a_url_from_the_hub_itself_ends_with_a_purge`, and `a_purge_ends_no_download_of_the_same_bytes_from_a_space`.

**Cost.** One write for each file that is purged while a hub is attached. Such a URL still outlives a deletion or a hiding, and a purge if the hub's ETag is not the file's SHA-256.

**Since then.** One case remained. [It is fixed by a wider rule](hubs_own_url_outlives_its_repository.md), which replaced this fix and its first test.
