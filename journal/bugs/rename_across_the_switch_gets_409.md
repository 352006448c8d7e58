# A rename that the switch overtook got a 409

**How it showed.** An owner renamed her repository to a free name just as it switched. She got a 409, which means that the name is taken, and which no client retries.

**Found by.** The recorder, and then a script that timed renames to the switch.

**Cause.** The gateway chose once whether to pass a rename on. If the switch came after that, the request got the refusal that is meant for another spelling of a switched name.

**Fix.** That refusal comes before anything is sent to the hub. So the gateway then looks again, and makes the rename itself if that name has switched.

**Test.** `a_rename_that_the_switch_overtakes_is_made_here`.

**Cost.** One more read of metadata when a gateway refuses with a 409 to pass a rename on.
