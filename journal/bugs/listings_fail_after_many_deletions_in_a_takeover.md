# Listings failed after many deletions in a takeover

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** After 60,000 deletions, every listing of a switched bucket got a 503 until the takeover had ended.

**Cause.** A scan's length followed the entries that the last one had shown, so tombstones were read 16 at a time, each time [over the whole range](listing_of_a_thousand_folders_always_times_out.md).

**Fix.** It follows the records that the last one has used, up to 512, and the range is narrowed.

**Test.** `tombstones_are_passed_over_in_long_pages`.

**What remains.** A listing still reads every tombstone in its way, so a run of many hundreds of thousands can outlast the hold.
