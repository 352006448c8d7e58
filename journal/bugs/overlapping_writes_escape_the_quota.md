# Overlapping writes escape the quota before a freeze (open)

**How it showed.** A deletion was held after the old server had made it. A PUT of that key overtook it, and its file then counted for nothing until the import.

**Found by.** Reading the code.

**Cause.** The quota counts our copies, and each is recorded after the old server has taken its write. So two writes can be recorded in another order than they were made in,
a copy can miss the record of its source, and a write whose outcome is unknown gets none.

**Fix.** None. To record each write first would let one that the old server then refuses take the earlier file out of the count.
To ask the old server before each record would cost a request for each write, and mend only the order. Neither was built.

**Test.** `known_issue_overlapping_writes_escape_the_quota` is expected to fail.

**Cost.** None.
