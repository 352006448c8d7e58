# A deletion that a restore had undone made a later restore purge files

**How it showed.** A repository was deleted by mistake, and brought back by a restore. A later restore found files of it unreadable. It
neither recovered nor listed them, but purged them and exited with 0, even files that were uploaded after the mistake.

**Found by.** The review of 89b5310.

**Cause.** The file log had no order. Any deletion or purge of the last 90 days excused a file, and an excused file was not even looked for.

**Fix.** An entry's name now has its writer's epoch. A takeover records its own epoch in the metadata, and a later one ignores what earlier
epochs removed. It also logs the removed files that it keeps, for the case that an earlier backup is restored again. A deletion excuses no
root that is newer than it. And every file is recovered if it can be, before the log is asked for an excuse (`collector/src/file_log_replay.rs`). A
store that an earlier release restored has no such record until its next takeover. So an entry of an earlier release excuses a file only if
it is later than the backup, and in a takeover without a backup it may excuse none.

**Test.** `a_removal_that_a_restore_has_undone_excuses_no_file_in_a_later_one` and
`a_purge_that_an_earlier_release_undid_excuses_no_file`.

**Cost.** One new record, a longer name for entries, and a new kind of event. An earlier release passes over an entry that holds one, and
may then ask about its file. A restore now lists the objects of each pack that a purged file lacks. That was not timed.
