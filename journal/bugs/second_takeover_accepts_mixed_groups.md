# A repeated takeover accepted groups of two stores

**How it showed.** A takeover was interrupted, and was run again with one etcd group of the old store and one of a restored store.
Seven of twelve repositories went back, and `check` passed.

**Found by.** The review of 89b5310.

**Cause.** During a takeover the partitions may bear stamps of two epochs, so a second attempt compared only the store's id. A
repeated restore had the same fault, since its partitions bore the very stamp of the store that was backed up.

**Fix.** The record of the store's origin keeps the one earlier stamp that a partition may still bear, and every attempt checks
all partitions against it. A restore marks its partitions with a random number until its takeover stamps them.

**Test.** `a_takeover_that_is_run_again_refuses_a_group_of_the_restored_store` and
`a_restore_that_is_run_again_refuses_a_group_of_the_old_store`.

**Cost.** The origin and the stamps each gain a field at their end, which earlier releases ignore. An attempt that an earlier
release began is checked only by the store's id.
