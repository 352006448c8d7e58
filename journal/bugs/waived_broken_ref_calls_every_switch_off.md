# A reader that could not pass a quiet seal blocked the switch

**Found by.** A test of our own fixes, with real processes.

**How it showed.** On a hub that takes 0.7 s, readers of the refs left a repository blocked if it had a waived tag that leads to no commit. They did the same to any repository while a node of 0.4 was left.

**Cause.** Such a list never equals the imported refs, and below level six it may not be compared. Each of those readers broke every seal, since [the patience no longer doubled](../quiet-seals.md#a-wrong-guess).

**Fix.** It doubles again from the fourth seal on, up to eight seconds.

**Test.** `a_reader_that_cannot_pass_waits_longer_until_status_says_why`.

**Cost.** Those readers can wait for up to eight seconds, and writers are held meanwhile.
