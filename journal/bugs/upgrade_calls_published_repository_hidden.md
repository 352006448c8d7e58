# `verify` calls a repository `hidden` that was published under version 0.1 (open)

**How it showed.** Version 0.1 switched a private repository, and its owner then made it public. After the upgrade `verify` failed with `hidden`, and told the operator to make it private.

**Found by.** A tester of the operator's tools.

**Cause.** This release records whether a repository was private when it was copied. Version 0.1 did not, and the missing field reads as "public".

**Fix.** For a repository that 0.1 copied, the obstacle now says that it is not known on which side the setting was changed, and to ask the owner (`migration/src/report/compare.rs`).
Builds up to 89b5310 did not record it either, and a tester of upgrades got the old advice after one of those. So the record now also says that a repository was public, and only then is the advice to make it private.

**What remains.** The false alarm, for which no fix is possible. A private repository that was published here, and a public one that was hidden on the hub, are both private there and public here,
and 0.1 kept only the present setting. Letting the first pass would leave the second exposed. Nothing is lost, and a waiver ends it.

**Test.** `verify_does_not_advise_hiding_what_version_0_1_may_have_published` and `verify_advises_hiding_only_what_is_known_to_have_been_public` in `lab/scenarios/tests/migration/first_release.rs`. The script `upgrade_calls_published_repository_hidden` shows the alarm.
It needs a binary of that version, and is expected to fail.

**Cost.** The records in `migration-progress` gain a last field.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
