# A clone failed if it met the switch

**How it showed.** It ended with "run this again", which git never does.

**Found by.** A test of migrations with a slow hub.

**Cause.** Only an advertisement was served anew after the old hub's answer had been dropped.

**Fix.** The refusal of a fetch carries its body, and the gateway serves that. A pack that is under way when the switch comes is sent to its end, since its client named it by ids.

**Test.** `a_fetch_that_the_switch_overtakes_is_served_all_the_same`.

**Pushes.** One that waited for the seal, or met the switch on its way to the hub, was refused although nothing of it had been sent. Its body is now handed back and served too (`so_is_a_push_that_it_overtakes_before_the_hub_has_been_sent_anything`).

**Still so.** A push that outlasts the switch's wait, once its body has gone to the old hub, is refused and must be run again. To serve that one, a gateway would have to spool every passed push.
