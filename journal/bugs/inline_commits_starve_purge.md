# Inline commits starved a purge, and could refuse one that was half done

**How it showed.** Before the switch, three clients committed small logs without a pause, and the purge of one small object had no answer after 25 seconds.
And a purge of 1,300 small objects got a 409 that said that nothing was deleted, because a twin was committed after its first transaction.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [Every inline commit](unswitched_purge_takes_inline_file.md) sent a purge back to search all branches, and each search could refuse it.

**Fix.** A twin is as long as its object, so there is a record for each size, and a purge depends only on those of its objects. A purge that has taken
anything is no longer refused. It counts as earlier than the twin's commit, and leaves that object alone. `models/twins.pml` has the rule of the record.

**Test.** `a_purge_is_not_held_up_by_inline_files_of_other_sizes` and `a_purge_that_has_taken_objects_spares_a_late_twin_and_is_not_refused`.

**Cost.** A repository keeps one empty record for each size of inline file, and a transaction purges 100 files in place of 125. A commit with more than
32 sizes counts for all. So two minutes of such commits without a gap, or of files that are just as long as the object, still end a purge with a 503.
Time was not measured.
