# Sound files were given up while the hub's storage was not mounted

**How it showed.** The storage answered 404 for every file. The operator waived `missing-file`, and `verify` released the hub.

**Found by.** Reading, and then a script.

**Cause.** A 404 was believed once and for all. Nothing asked for the file again after the switch.

**Fix.** `verify` asks again for each such file, and fails if the hub has it or serves no other. `--withdraw` then copies it. The waiver itself is still accepted, because a hub that has really lost every file needs a way out, and it now loses nothing while the hub is on. `verify` does not copy the file by itself: its tombstone looks like that of a file which was uploaded later and then purged.

**Test.** `a_file_that_was_given_up_while_the_storage_was_unmounted_is_not_lost` and `a_hub_that_has_lost_every_file_is_released_by_a_second_waiver`.

**Cost.** Each `verify` reads in full any waived file for which the hub gives wrong bytes.
