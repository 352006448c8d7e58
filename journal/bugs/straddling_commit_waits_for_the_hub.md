# A commit that straddles the switch waits for a hub that is off (open)

**How it showed.** A commit's body began to arrive before the switch, and ended after `verify` had passed and the legacy hub was off. It was acknowledged after 81 s, or after 240 s if the hub was frozen.

**Found by.** A tester of the core.

**Cause.** `fitting_head` (`hub/src/forwarded/heads.rs`) asks whether the repository has switched only after its reads of the hub have failed.

**Fix.** None has been tried. Those reads could be raced against the switch, as a client's are. Nothing is lost, and the hub must go within one request of the switch.

**Test.** `lab/scenarios/known-issues/stuck/straddling_commit_waits_for_the_hub.py`, which is expected to fail.

**Cost.** None.
