# A fetch during `verify` replaced a late commit

**Found by:** a test of git during a migration, with real processes.

**How it showed:** Git was shown a made-up commit on a `legacy-` branch, for good.

**Cause:** `verify` made the branch before it fetched the commit's objects, and git's guard looked only at the refs of the switch.

**Fix:** `verify` fetches the objects first. If that fails, git's guard now asks the hub about the very commits that lack objects.

**Test:** `a_late_commit_gets_no_twin_although_verify_has_failed_to_fetch_it` in `lab/scenarios/tests/migration/true_objects.rs`.
