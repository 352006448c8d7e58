# An export made `verify` fail

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** After one export, each repository that had been made or renamed in Tessera was called shadowed, and needed a waiver that gives up data.

**Cause:** `verify` took any repository on the hub under a name of ours for one that was never copied.

**Fix:** Such a repository shadows nothing if it has refs, and ours has all their commits and all its large files, under whatever name ours has by now.

**Test:** `an_exported_repository_shadows_nothing_until_the_hub_has_more_in_it` in `lab/scenarios/tests/migration/export.rs`. `an_export_brings_the_legacy_hub_up_to_date_and_is_no_late_write` no longer gives the waiver.

**A first fix missed** the round's last step, which accounts for every repository that the hub has ever shown, and called it shadowed again.

**What remains:** nothing but what [a later fix](export_still_makes_verify_call_a_repository_shadowed.md) names.
