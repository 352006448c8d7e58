# A push made a branch with a tag's name

**Found by.** A test of this round's fixes.

**How it showed.** `push --branch v1` made a branch beside the tag `v1`, so whoever had pinned `v1` got other weights.

**Cause.** [The fix for names with two meanings](pull_of_the_default_branch_takes_a_tag.md) reported a tag as a missing branch, and a push makes those.

**Fix.** It exits with 3, and says that the name is a tag's.

**Test.** `a_push_does_not_take_a_tag_for_its_branch`.
