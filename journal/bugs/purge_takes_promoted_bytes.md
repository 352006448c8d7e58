# A purge took bytes that had moved to another branch

**How it showed.** A cleanup chose the files that were listed on `trial`. One was then committed to `main` under the same path, and the purge took it.

**Found by.** An attack on a recent fix.

**Cause.** Only the path that was shown was recorded, and not the ref.

**Fix.** Both are recorded and compared. That [left the commits that change neither](purge_takes_bytes_released_since_the_listing.md), such as a revert.

**Test.** `so_are_bytes_that_have_moved_to_another_branch`.

**Cost.** Such a purge needs a new listing.
