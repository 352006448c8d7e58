# Empty S3 objects passed the allowance for history

**Found by.** A test of our own fixes.

**How it showed.** An account at its allowance went on filling the metadata store with empty objects, each with a long key and 2 kB of metadata.

**Cause.** Keys were neither counted nor admitted.

**Fix.** A key counts for what its record takes beyond a quarter of its object's size, and only such a write is admitted by the allowance.

**Rejected.** To count every key would refuse a bucket of 100 kB images at a seventh of a 1 TB quota, and make its writes wait for counts of millions of keys.

**Test.** `tiny_objects_use_up_the_allowance_for_history`.

**Cost.** A count of an account's history also reads its keys.

**What is left.** Many keys for one larger file still cost nothing, and nor does a write that a legacy bucket takes.
