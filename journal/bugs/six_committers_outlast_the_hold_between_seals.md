# Six committers, or one reader on a slow hub, stopped a switch

**Found by.** A test of the fix for [one committer](busy_repository_never_switches_on_a_slow_hub.md).

**How it showed.** With a hub that takes 1.2 s, a repository with six committers had not switched after nine minutes, and reads waited for up to eight seconds. At two seconds, one reader was enough.

**Cause.** A hold lasted 25 s, and branches were imported in turn. Nearly every kind of read had to wait for a seal, and then broke it.

**Fix.** [Quiet seals](../quiet-seals.md), whose page has the runs and the costs.

**Test.** `lab/scenarios/tests/migration/quiet_seals.rs`. The import before a quiet seal nearly always hides the planted `BUG_SWITCH_ON_STATE`, which a search of some minutes no longer caught. So in the simulation that plant also turns quiet seals off. In `anyone_kept_waiting_breaks_the_seal_and_its_worker_cannot_use_the_next` they stay on, and the third write lands after that import.
