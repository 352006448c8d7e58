# A repository that was renamed and renamed back lost its name to one false denial

**How it showed.** `nor_does_a_copy_under_a_name_that_the_repository_had_for_a_while` failed by chance on dd5d9dd. On a busy machine it failed once in about 200 runs, and with its processes' clocks
slowed to a quarter, as if the machine were quicker, in 7 of 10, each time with "it was shadowed": a new repository was born over one that the legacy hub had. The test was right.

**Found by.** Continuous integration.

**Cause.** A worker hears of a pause up to a poll late. If it took the new name's job in that time, it set the old name's copy aside as renamed. A rename explained every later denial of that name,
although the repository had come back to it. So a false denial freed the name. Once both renames had been seen, each copy explained the other, and a denial did not block the migration or fail `verify` either.

**Fix.** Before a name is given away, the hub is asked about the later names of each repository that has left it. If that repository is set aside under one and alive under none, the name stays
reserved (`migration/src/rename.rs`, `may_be_renamed_back`). And renames that lead back to where they began explain nothing (`leads_back`).
A tester of the fix showed that this must hold after the other copy has been dropped too. The test that failed is unchanged.

**Test.** `a_rename_frees_a_name_only_while_the_hub_has_the_repository_elsewhere` and `a_repository_that_was_renamed_back_is_missed_when_the_hub_denies_it`. Neither depends on a worker's timing.

**Cost.** A creation after the start makes one more read, and under a name that an unswitched repository has left, one more request to the hub. If a renamed repository is then deleted on the hub
directly, or by a deletion that loses its answer, its old name stays reserved until `migrate drop`.
