# A fetch that was not read kept its memory for ever

**How it showed.** A few anonymous addresses stopped everybody's clones, and every large commit.

**Found by.** A test of a node's limits.

**Cause.** A pack was made only when the connection asked for more, and went past the code that cuts slow readers off. Long lists of refs were not charged at all.

**Fix.** All go through `paced_body`, which long replies of the API now share.

**Test.** `a_git_fetch_that_is_not_read_gives_way`.

**Cost.** A pack is copied once more, in pieces of 32 KiB.
