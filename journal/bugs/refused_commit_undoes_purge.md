# A commit that the legacy hub refused brought a purged file back

**How it showed.** A commit carried a purged file inline, and the legacy hub refused it. The file was served again from then on.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** So that no commit should be seen without its files, they came back before it was sent, on a guess that the hub would take it.

**Fix.** A purged file comes back only once its commit has landed (`migration/src/returns.rs`). Before the commit is sent, the file gets a note and
keeps its tombstone. The gateway brings it back after the hub's yes. A reader, a purge or the switch that meets the note first asks the hub whether
the commit is there, so it is not seen without its file even if the gateway dies. The commit is known by a mark in its message. At first it
was known by its title, and another commit of that title [could be taken for it](racing_namesake_undoes_purge.md). In a switched repository,
files come back [only when nothing can refuse their commit](lost_race_fills_the_quota.md).

**Test.** `a_commit_that_the_legacy_hub_refuses_brings_no_purged_file_back` and `a_commit_whose_gateway_died_has_its_purged_file_only_if_it_landed`.
After the switch,
`a_large_commit_that_is_refused_at_its_last_step_brings_nothing_back`.

**Cost.** There is a new kind of record. Such a commit makes one more request to the hub and one more write. A read that meets a purged inline file
makes one more scan, and asks the hub for its log while a note stands. An older gateway ignores notes, and may show the commit without its file for a
moment. None of this was measured.
