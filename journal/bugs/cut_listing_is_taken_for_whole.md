# An S3 listing that broke off was taken for the whole

**How it showed.** A page said `IsTruncated`, and had no continuation token. The listing ended there with no error. No real server has been seen to do this.

**Found by.** A reading of the code.

**Cause.** `object_store` looks only at the token.

**Fix.** Such a page fails the listing, as an unavailable bucket does (`objects/src/listing.rs`).

**Test.** `a_listing_that_is_cut_and_cannot_be_continued_fails` in `crates/objects/tests/listings.rs`.

**Cost.** Each page is searched once more. Not measured.
