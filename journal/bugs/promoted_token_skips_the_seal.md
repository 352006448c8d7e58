# A token that gained rights just before a seal was not tried again

**How it showed.** By reading. A worker tried a token that could only read. Its user was then promoted, except in that repository. The gateway left the repository to the
worker, since it was not yet sealed, and the worker switched it.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The worker remembered only which tokens it had tried, and not for what.

**Fix.** A token's record counts its gains. The worker remembers that count, and reads the records again before its seal and under it. A gateway records a gain before it reads
the catalog, so one of the two sees the other. A token that the hub had ended, and then vouches for again, has gained too.

**Test.** `a_token_that_gains_rights_just_before_the_seal_is_tried_again`.

**Cost.** Two more reads for each of an owner's tokens in each switch. One is under the seal, 64 at a time, while the hub is being asked. It was not measured.
