# A commit that straddled the switch waited for a hub that was off

**How it showed.** A commit's body began to arrive before the switch, and ended after `verify` had passed and the legacy hub was off. It was acknowledged after 81 s, or after 240 s if the hub was frozen.

**Found by.** A tester of the core.

**Cause.** `fitting_head` (`hub/src/forwarded/conditional_commit.rs`) asked whether the repository has switched only after its reads of the hub had failed.

**Fix.** It also asks once a second while it waits for them, and less often after 16 seconds. Without that, two schedules of the simulation in which one read stalled for days
went round in circles (`tessera-lab simulate --story false-trees --replay 1302004722` and `1303006015`, on b84a01c). Both now pass. No test of that part is independent of a seed.

**Test.** `a_commit_that_straddles_the_switch_does_not_wait_for_a_hub_that_is_silent`.

**Cost.** At most one read of the metadata for each second that a commit waits for the legacy hub's head.
