# A refused deletion stayed on record, and a creation took the repository's name

**How it showed.** One fresh schedule of the simulation failed on 40b0ce2: `tessera-lab simulate --story lies --replay 707003975`. A commit was acknowledged, and its file was missing under that name in the end.
The same seed breaks a promise on 87da960 too.

**Found by.** The simulation.

**Cause.** The hub falsely refused a deletion with a 404. The gateway tried once to withdraw its record of that deletion, failed, and passed the 404 on. So a deletion of unknown outcome
stayed on record for good. A commit was then acknowledged, and the hub denied the repository again. That record explained the denial, and with it the empty listings, so the name counted as free.
The same could follow a deletion that really got no answer, however long its owner had gone on using the repository.

**Fix.** A gateway passes the hub's answer to a deletion on only once it has withdrawn the record (`migration/src/write_log.rs`, `models/withdrawal.pml`). It tries for a minute, and then answers 503.
That goes for the deletion of a ref too.

And a deletion of unknown outcome frees a name only if no gateway has committed to that copy since (`set_aside.rs`). Its record counts the commits before it, so no clock is needed.
Such a deletion can still land at any time, so it still keeps a denial from blocking the migration, and `verify` only notes the copy.

**Test.** `a_deletion_that_was_refused_frees_no_name_whichever_call_fails` and `an_unanswered_deletion_frees_the_name_only_if_no_commit_has_followed_it`.

**Cost.** The records in `migration-deletion` gain a field. A forwarded deletion of a repository first reads the records of its forwarded commits, and a creation after the start makes one more read.
If a deletion lands and loses its answer, its name gets a 503 until the operator runs `migrate drop` in four cases: a commit overlapped it, an earlier release sent it after any commit,
a later drop has handed commits to its copy, or an earlier repository of that name took a commit and was renamed. To exempt the last was tried and undone: a tester showed that a repository
which had been renamed and renamed back could then be shadowed (`nor_does_a_copy_under_a_name_that_the_repository_had_for_a_while`).
