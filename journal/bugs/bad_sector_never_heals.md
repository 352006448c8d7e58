# An object that cannot be read is never called damaged, and never healed

**Closed.** `a_check_names_the_file_of_an_object_that_fails_while_others_answer`, `a_restore_names_the_file_of_an_object_that_cannot_be_read_and_goes_on` and
`a_file_with_a_failing_pack_is_soon_healed` have replaced its scripts. The rest of this page is from while it was open.

**How it showed.** Every read of one object failed while its cell worked: `EIO` from a disk, or a 500 for that one key from S3. `check` said to try again and named no file.
Every upload of that file, to any repository, got a 503, and so did its migration.

**Found by.** A tester of the core.

**Cause.** Only a missing object or wrong bytes counted as damage. The upload made the same pack again, and waited for the old object to answer.

**Fix.** The embedded bucket calls an object damaged if a read fails with `EIO`, `EBADMSG`, `EUCLEAN` or `EISDIR`, the disk then takes a synced write, and the read fails again (`objects/src/directory.rs`).
A disk that takes no write is still an outage. Outside a restore, such an object is treated as a missing one is: its pack is marked, no chunk is given up, and the next check clears a mark that was wrong.

On either kind of bucket, an upload that has made the whole pack again replaces the old object once it has waited `--patience` for it (`store/src/rely.rs`). The new one is read back first.

**What remains.** `failing_object_is_never_named`: on S3, `check` still names nothing, and the scrub and the compaction of that cell do not get past the object. An upload heals it only after minutes, which git-lfs does not wait,
and only if it makes the same pack. We did not try to call such an object damaged. A bucket with some of its disks down gives the same answers, and downloads would then fail where they now wait.

`bad_sector_blocks_restore`, which a tester of this fix found: a restore stops at such an object, as it always did, and names the object but no file. Move that object aside, and the restore names its files.
To treat it as missing there was not tried, since a fault that passes would then offer sound files to `--give-up`.

**Test.** `an_unreadable_object_is_damaged_only_while_its_disk_takes_writes` in `crates/objects/tests/buckets.rs`, and `an_upload_replaces_an_object_whose_reads_never_succeed` in `crates/store/tests/store/read_back.rs`.
`lab/scenarios/known-issues/stuck/failing_object_is_never_named.py` and `bad_sector_blocks_restore.py` beside it are expected to fail.

**Cost.** A download fails, and no longer waits, if a disk fails several reads of an object in a row while it takes writes. A fault of 0.4 s was enough. So do a duplicate, `check` and `migrate verify` meanwhile.
A check reads objects whole, so one bad sector has it name all the files of that pack.
