# Deletions on many branches passed the allowance for history

**Found by.** A test of our own fixes.

**How it showed.** 20 branches of 40 files gave an account 16 times its allowance, by one deletion for each pair.

**Cause.** Deletions were never refused, since additions were thought to bound them. The bound is branches times files.

**Fix.** Past three allowances, a commit that deletes files passes only on the default branch. Any other branch can still be deleted whole, and any file purged.

**Test.** `far_past_the_allowance_files_are_deleted_only_on_the_default_branch`.

**Cost.** Under a quota, such a commit reads which branch is the default.

**What is left.** An owner who makes each branch the default in turn still gets the product.
