# Before the switch, an upload's offers outlived its commit

**How it showed.** An upload to a repository that had not switched was offered a file, and was committed. Both copies were purged, and a collection ran.
The same shard, sent with the same pass, made the file again. `SECURITY.md` says that this ends with the first collection after the commit.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A shard [no longer ends its upload](first_shard_unpins_the_second.md). The collector does, once the catalog's index shows the commit. A
forwarded commit is not in that index before it is imported. So only the end of the pass, after six hours, takes the offer back.

**Fix.** Once the legacy hub has made a commit, or may have, the gateway records the time for each of its large files, and only then answers. The
collector reads those records beside the index. A commit that was refused leaves none. Neither does one whose gateway dies before it has answered:
that upload's offers end with the commit's import, or with the pass.

**Test.** `an_offer_ends_with_its_commit_before_the_switch_too`. `an_offer_ends_with_the_first_collection_after_its_commit`
holds a switched repository to the promise, and `the_pass_that_holds_an_offer_lasts_six_hours_at_most` checks the bound.

**Cost.** A new table, `last-forwarded`, with a record for each large file that is committed before the switch. It is cleared with its repository.
Such a commit makes one more write to the metadata for each 500 large files. In the simulation a push before the switch waits 20 ms longer, and its
limits in `pushes_and_migrated_files_keep_to_their_calls` were raised by one commit and by as much. A collector of an earlier release ignores the table.
