# A first start takes a bucket for empty on one listing

**How it showed.** A new store was given another program's bucket by mistake, and its listing was falsely empty. The node claimed the bucket and served from it.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Only a takeover [asked for two listings](empty_listing_passes_a_strangers_bucket.md). A first start believed one, and so did a node that was given a new cell.

**Fix.** The second listing is in `CellBucket::claims_unless_foreign`, which all three call.

**Test.** `one_empty_listing_does_not_have_a_strangers_bucket_claimed_at_a_first_start`.

**Cost.** One more listing of a bucket that has no claims.
