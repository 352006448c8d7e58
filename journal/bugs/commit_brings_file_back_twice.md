# A commit that was applied anew undid a purge

**How it showed.** The simulation's `files-at-switch` story failed in its 5,015th fresh schedule. An inline commit brought a
purged file back, a reader saw it, and it was purged again. The commit then missed the switch, and the file came back a second
time.

**Found by.** The simulation.

**Cause.** Since [another fix](commit_of_purged_inline_is_half_applied.md), such files come back before their commit is forwarded.
Applying the commit anew stored its inline files once more.

**Fix.** A commit remembers what it has brought back, and neither stores that again nor needs its root. The purge then counts as
later than the commit, as it does if the commit lands on the legacy hub.

**Test.** Now `a_commit_that_is_applied_anew_brings_its_file_back_only_then`.

**Cost.** None.

**A bug of this fix.** At first it also applied to a switched repository's commit of over 62 purged files, which was then acknowledged without
a file that had been purged again. For a while that commit was refused, as it had been before.
The mechanism [lost a file](purge_overtakes_inline_commit.md) too, and has been replaced, together with its tests. Such a commit now lands whole:
`a_large_commit_has_all_its_files_although_one_that_it_brought_back_is_purged_again`.
