# A listing joined one file's old tombstone to another's new one (partly open)

**How it showed.** Before the switch, one of a branch's two files was purged. During a slow listing it was uploaded again, and then the other was purged. One of them was there at every moment, but the listing showed neither.

**Found by.** A tester of the fixes to purges, which did not cause it.

**Cause.** The tombstones of large files were read first, and those of inline files only once the legacy hub had given their bytes. `confirm_files` accepts any mixture if the ref has stayed, and neither an upload nor a purge moves a ref.
After the switch, a listing could likewise join cached roots to newer ones.

**Fix.** All tombstones are read together, after the inline files (`hub/src/forwarded/inline_purges.rs`). After the switch, a listing that meets a purge or a return reads its roots again without the cache (`catalog/src/locate.rs`).

**What remains.** The metadata reads at most 500 records as of one instant. So an answer with more files can still mix two moments, and two purges can show in the wrong order. Each file is still shown as it was at some moment of the request.
To begin anew whenever one of its files has changed was the rule once, and [purges alone then starved a large listing](purges_starve_a_listing.md).

**Test.** `a_listing_judges_its_large_and_its_inline_files_at_one_moment` and `a_cached_file_is_not_listed_beside_one_that_came_back_after_its_purge`.
`known-issues/wrong/listing_mixes_return_and_purge.py` shows what remains, and is expected to fail.

**Cost.** After the switch, a listing that overlaps a purge can make a few more reads. Not measured.
