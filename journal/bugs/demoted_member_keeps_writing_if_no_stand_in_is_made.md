# A demoted member kept writing if the hub made no stand-in

**Found by** a test of the second fixes to legacy rights.

**How it showed.** After `verify`, the hub made a member a reader, and refused the operator's creations. He owned no repository. He went on committing, and deleted one of the organisation's.

**Cause.** No stand-in was taken for a hub that is closed to him.

**Fix.** Only a stand-in that was made, and that withholds the right, shows a closed hub. One that takes nobody's uploads now shows a right to read, where it showed nothing. Our first form lacked that, and failed `a_released_hub_that_takes_no_uploads_takes_no_rights`.

**Test.** `a_demotion_counts_after_verify_although_the_hub_makes_no_stand_in`.

**Cost and what is left.** If a released hub is closed and also makes no repository, a user who owns none loses her rights. Turn such a hub off.
