# A listing brought back a key that 0.2 had deleted

**Found by.** A reading of the code.

**How it showed.** In a bucket that 0.2 took over, a listing of a hidden folder imported the keys of deeper prefixes, whose deletions had left no record.

**Cause.** Only the listed prefix was checked for that doubt. It may lie in the root repository, and its keys in others.

**Fix.** Each key is checked. The operator can still name it in an inventory.

**Test.** `no_listing_brings_back_a_key_whose_deletion_may_have_left_no_record`.
