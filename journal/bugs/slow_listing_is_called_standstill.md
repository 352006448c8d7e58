# `verify` gave up on a worker that was at work

**How it showed.** The legacy hub refused its listing six times, and then the listing took over a minute. `verify` ended with "could not be checked".

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A job that had failed six times no longer counted as progress, even during the turn in which it succeeded.

**Fix.** Once the minute is over, the turns that are being taken at the round's jobs may end before the round is given up.

**Test.** `a_listing_that_is_slow_after_an_outage_is_no_standstill`.

**Cost.** A round that does stand still may be reported one failing turn later.
