# One upload under a wrong clock froze a quota's count

**How it showed.** After a gateway had run for a moment a year ahead, an account that had deleted everything was still refused.

**Found by.** The review of 89b5310.

**Cause.** The record said when the next count might begin, by the clock of the last node to count.

**Fix.** Each node spaces its own counts by its own timer. The record's field is ignored, and written as zero for the sake of
earlier releases. A count that is dated more than a day ahead is made again, like one that is a day old.

**Test.** `a_count_under_a_wrong_clock_does_not_put_off_the_next`.

**Cost.** A gateway no longer rests because another has just counted. Each still counts for at most an eleventh of its time.
