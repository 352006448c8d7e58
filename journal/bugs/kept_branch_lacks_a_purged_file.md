# A late commit was kept without its file

**How it showed.** An owner purged a file after the switch, and a colleague then pushed the same bytes to the hub directly. `verify` said that the commit was kept as a branch, and released the hub. That branch lacked the file.

**Found by.** A script that crossed purges with late writes.

**Cause.** An import never brings a purged file back, and only purges from before the start were looked for.

**Fix.** `verify` fails with `pushed-after-purge` for each purged file that a late commit adds. A file that the commit only inherits does not count, or every prune would fail it. To waive what only `verify` has shown, a waiver now reads the last verdict too.

**Test.** `a_late_commit_that_adds_a_purged_file_fails_verify`.

**Cost.** A repository with a late commit has its commits scanned once more. A file that its owner purges from a kept branch also needs the waiver.
