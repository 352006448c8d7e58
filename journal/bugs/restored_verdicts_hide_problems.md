# After a restore, `verify` dropped what it found, and released the hub

**How it showed.** Two rounds of `verify` began while a backup ran, and that backup was restored. The next round counted one repository of four, left out a damaged file that it had found,
and said that the legacy hub could be turned off.

**Found by.** A tester of the operator's tools.

**Cause.** The backup had the count of rounds from its start, and verdicts of later rounds from other partitions. A verdict never replaces one of a later round, and a round adds up only its own.

**Fix.** A round that is beyond the count does not exist (`migration/src/report/verdict.rs`). Its verdicts are replaced, and its jobs record none.

**Test.** `the_verdicts_of_rounds_that_a_restore_forgets_hide_no_repository` in `lab/scenarios/tests/migration/restores.rs`.

**Cost.** A node reads the count again when a round is newer than the count that it has cached. A problem that a forgotten round found is reported once more, by the round that gets its number.
