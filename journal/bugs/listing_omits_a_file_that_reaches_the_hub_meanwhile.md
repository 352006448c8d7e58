# A listing omits a file that reaches the legacy hub meanwhile

**Found by** the recorder, with the hub paused. Release 0.4 has it too.

**How it shows.** Before the switch, `lfs-files` leaves out a file that was served before the listing began. Its upload is not yet acknowledged.

**Cause.** `only_here` takes the files that the hub's list lacks, and then drops those that the hub says it has. One that arrives between those two questions is in neither set.

**Fix.** None has been tried.

**Test.** The script of this name in `lab/scenarios/known-issues/wrong/`, which is expected to fail.
