# A stale description changed the default branch

**How it showed.** Version 0.1 had switched a repository with a side branch at an older commit of `main`. During `verify` the hub described it by that commit, and the side branch became the default for good.

**Found by.** A tester of the fixes.

**Cause.** [The correction of the default branch](upgrade_keeps_wrong_default_branch.md) inferred it from one description. It inferred whether tags come before branches from one answer too.

**Fix.** Only a default that git names is stored (`migration/src/report/first_release.rs`). Any other doubt is reported as `default-branch`, whose waiver changes nothing. The order of tags and branches is left alone.

**Test.** `a_stale_description_does_not_change_the_default_branch` in `lab/scenarios/tests/migration/first_release.rs`.

**Cost.** Without git, a wrong default is no longer corrected. Nor is the order of tags and branches, on any hub.
