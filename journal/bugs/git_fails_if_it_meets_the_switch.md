# A clone failed if it met the switch

**How it showed.** It ended with "run this again", which git never does.

**Found by.** A test of migrations with a slow hub.

**Cause.** Only an advertisement was served anew after the old hub's answer had been dropped.

**Fix.** The refusal of a fetch carries its body, and the gateway serves that. A pack that is under way when the switch comes is sent to its end, since its client named it by ids.

**Test.** `a_fetch_that_the_switch_overtakes_is_served_all_the_same`.

**Still so.** A push that the switch overtakes is refused and must be run again, since its body has gone to the old hub.
