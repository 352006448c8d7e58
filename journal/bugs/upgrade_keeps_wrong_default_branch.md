# What version 0.1 switched kept the wrong default branch

**How it showed.** A repository's default branch was `master`, and it had an older `main`. Version 0.1 switched it. After the upgrade `verify` said that the hub could be turned off,
but `HEAD` and the description showed `main`, and no command could change that.

**Found by.** A tester of the operator's tools.

**Cause.** That version knew no default but `main`, and always took a name that is both a branch and a tag for the branch. This release learnt both only up to the switch.

**Fix.** For a switched repository that 0.1 copied, and that has no conventions stored, `verify` works them out from the hub and stores them, with a note (`migration/src/import/conventions.rs`).
Git's transport must agree, where there is one. If the owner has deleted that branch here, the default stays, and the note says so. Nodes cache conventions by the version of the repository's purges,
which the correction raises. A copy by 0.1 that is salvaged without ever being compared with the hub keeps `main`, since nothing is left to ask.

**Test.** `verify_finds_the_default_branch_of_what_version_0_1_switched` in `lab/scenarios/tests/migration/first_release.rs`.

**Cost.** `verify` makes one more read for each repository, and a few more requests for each that 0.1 copied. It can now report `default-branch` for those. `HEAD` changes its meaning when it is corrected,
and reads of that repository then look for tombstones, as they do after a purge.
