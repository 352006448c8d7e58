# A slow appeal gave a guest a 404

**Found by.** An attack on the fixes to legacy rights.

**How it showed.** At 0.7 s for each request, an appeal ran out of time after the hub's yes.

**Cause.** Its limit of 4 s covered the stand-in too.

**Fix.** It covers only the first round trip. After a yes the request waits, and a failure is a 503.

**Test.** `a_slow_stand_in_does_not_hide_a_repository_from_its_guest`.
