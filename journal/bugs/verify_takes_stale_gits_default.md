# A replica from before a change of the default branch changes it back (open)

**How it showed.** A repository's default branch had once been `master`, and version 0.1 had switched it. During one `verify`, a replica from that time answered both the description and git.
`HEAD` then meant `master` for good, and the next `verify` passed.

**Found by.** A tester of the fix for [the default of what 0.1 switched](upgrade_keeps_wrong_default_branch.md), which caused it.

**Cause.** `verify` stores a default that git names twice and that the description agrees with.

**Fix.** [It was narrowed once](verify_takes_a_stale_default.md), to that rule. Such a replica gives the answers of a hub whose default is `master`, so only undoing the correction would close it. It stays,
since without it every such repository has the wrong default, with no fault at all. Verify against the hub's primary after an upgrade from 0.1. The change is named in `verify`'s notes.

**Test.** `lab/scenarios/known-issues/wrong/verify_takes_stale_gits_default.py`, which is expected to fail.

**Cost.** None.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
