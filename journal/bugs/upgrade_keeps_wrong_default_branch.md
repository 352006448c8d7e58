# What version 0.1 switched can keep the wrong default branch (open)

**How it showed.** A repository's default branch was `master`, and it had an older `main`. Version 0.1 switched it. After the upgrade `verify` said that the hub could be turned off,
but `HEAD` and the description showed `main`, and no command could change that.

**Found by.** A tester of the operator's tools.

**Cause.** That version knew no default but `main`, and always took a name that is both a branch and a tag for the branch. This release learnt both only up to the switch.

**Fix.** For a switched repository that 0.1 copied, and that has no conventions stored, `verify` asks git for the default. It stores that branch, with a note, if git names it twice and the hub's description
shows its commit (`migration/src/report/first_release.rs`). If the owner has deleted that branch here, the default stays, and the note says so. Nodes cache conventions by the version of the repository's purges,
which the correction raises.

**What remains.** Without git's word, `verify` only reports `default-branch`, and `main` stays the default. If git is absent or closed, a stale description at whose commit `main` stands prevents that report.
A name that is both a branch and a tag goes on meaning the branch, and nothing is reported.
To infer both from the hub's answers was tried and undone, since [one stale answer was then stored for good](verify_takes_a_stale_default.md). A copy by 0.1 or [89b5310](upgraded_salvage_forgets_default_branch.md) that is salvaged without ever being compared with the hub keeps `main`, since nothing is left to ask.

**Test.** `verify_finds_the_default_branch_of_what_version_0_1_switched` in `lab/scenarios/tests/migration/first_release.rs`. The script `upgrade_keeps_wrong_default_branch` shows a hub whose git is closed.
It needs a binary of version 0.1, and is expected to fail.

**Cost.** `verify` makes one more read for each repository, and a few more requests for each that 0.1 copied. It can now report `default-branch` for those. `HEAD` changes its meaning when it is corrected,
and reads of that repository then look for tombstones, as they do after a purge.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
