# An upload's first shard dropped the pins that its second needed

**How it showed.** A client stated two files in two shards of one upload. Between them the file that it had been offered was purged and collected, and
the second shard was refused.

**Found by.** The review of 89b5310.

**Cause.** No request ends an upload, so an accepted shard was taken for its end.

**Fix.** A shard leaves the pins of offers, and of packs of which it leaves anything out. It adds an empty pin that is named for its last file. The
collector drops the offers once that file has been committed and no pin is newer, and the rest by its timer. A first attempt had only the timer, so that
every push kept its predecessor's packs for a day. A later shard can still lose an offer if its upload has committed in between, or a pack if an earlier file
that named the whole of a pack has been purged.

**Test.** `an_offer_holds_for_every_shard_of_its_upload` and `a_pack_stays_pinned_while_a_later_shard_may_name_the_rest_of_it`. The uploads of
`sweeping_in_a_loop_harms_none_of_thousands_of_uploads` now commit their files. Without that they make the very requests of an upload that has another
shard to come, so the test demanded that **reachable** be broken. Its limits are unchanged.

**A bug of this fix.** At first a commit ended every pin, so a pack that had been sent for a later shard was swept:
`a_pack_that_was_sent_outlives_the_commit_of_its_uploads_other_file`. The same for an offer is still open, since such an upload makes the very requests
of one that has finished, and to wait for the timer is the attempt above. `an_offer_outlives_the_commit_of_its_uploads_other_file` is expected to fail.
No model changed, since `gc.pml` lets a pin go at any moment.

**Why that stays open.** A client may fill its second file from an answer about its first, and then asks nothing more. Up to the collection its requests are those of an upload that has
ended. For those, `an_offer_ends_with_the_first_collection_after_its_commit` demands that a further shard be refused, and `sweeping_in_a_loop_harms_none_of_thousands_of_uploads` that the offered
chunks be freed. So no rule passes all three tests, short of one that keeps only offers of which no shard has named anything, and a first file that shares one chunk defeats that. The commit is
therefore the end of an upload's offers. The later shard is refused before anything is acknowledged, and the client's next run sends the chunks.

**Cost.** A pack that no shard names in full stays for `--upload-timeout`. An upload that is never committed keeps what it was offered for `--upload-timeout`.
Pins stay until the next collection, and each shard reads all of its upload's. This was not measured.
