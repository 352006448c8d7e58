# A hub that made no stand-in locked a member out

**Found by.** An attack on the fixes to legacy rights.

**How it showed.** If the hub refused creations, one lost repository cost a member all that he had made here. A 429 made his requests hang. It was in no release.

**Cause.** No stand-in counted as a refusal in one.

**Fix.** Without one, a token that has passed its trials keeps what the hub still gives it. That answer is remembered like any other.

**Test.** `he_keeps_the_others_if_the_hub_makes_no_stand_in`.

**What remains.** On such a hub, a token that is narrowed in silence keeps what was made here.
