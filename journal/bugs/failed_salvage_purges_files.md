# A salvage that failed had already given up the uncopied files

**How it showed.** The hub showed a repository again while `salvage --accept-loss` ran. The command failed, and the repository went on to
switch without 1,000 files that the hub had. `verify` released the hub.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The tombstones were written before the transaction that decides the salvage, so that they could not take a user's new upload.

**Fix.** They are written after it, each on condition that its file has no root. The strands go last, so a salvage that is interrupted in
between is finished by running it again.

**Test.** `a_salvage_that_the_hubs_return_overtakes_gives_up_no_file`, which failed with the old order, and
`a_salvage_that_stalls_can_be_finished_and_then_takes_no_upload`.

**Cost.** None. A file without a root gets a 404 between the two steps too.
