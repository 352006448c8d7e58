# One empty listing passed a stranger's bucket off as a lost cell

**How it showed.** `take-over --lost-cell 0` was given another program's bucket by mistake, and one of its listings was falsely empty. The bucket was claimed.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** One listing decided that a bucket was empty, and one that it [held only logs and markers](lost_claims_cannot_be_taken_over.md).

**Fix.** A takeover believes either only of two listings.

**Test.** `one_empty_listing_does_not_pass_a_strangers_bucket_off_as_a_lost_cell`.

**Cost.** A few more listings of a bucket that has no claims.
