# A read that a disk could decline queued for its refusal

**How it showed.** It was not seen in a run. On a swamped disk, a read that should have gone to another holder at once would wait behind all the others. Reads whose callers had given up were still made.

**Found by.** A reading of the disk server, during the work on [popular content](../popular-content.md).

**Cause.** The holder decides whether to decline, and the server called it only once the read had memory and one of 32 turns. Nothing looked at a connection while its call waited.

**Fix.** The server declines such a read if it has no memory or turn free. Any other read that has had to wait is dropped if its connection has closed meanwhile.

**Test.** `a_full_line_declines_offers_at_once_and_drops_the_reads_of_those_who_have_left`.
