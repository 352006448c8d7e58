# One damaged inode hid a whole copy of a volume

**Found by.** A test of own disks under faults, with real processes.

**How it showed.** A bit flipped in one pack's inode on ext4. That copy was never replaced, the scrub skipped the disk's other copies in that volume, and nothing was short.

**Cause.** One failed `stat` failed the listing of its folder, and repair dropped failed listings in silence. A mend renames onto the bad name, which fails too. Nothing could move a volume off a disk that answered.

**Fix.** Such a file is listed as empty. A failed listing, read or mend is stored as a doubt, which makes the volume short, and moves it after `repair_after`. An erasure and the clearing of `.staging` pass over what the file system can neither read nor remove. See [evidence for copies](../evidence-for-copies.md).

**Test.** `a_file_with_a_damaged_inode_is_listed_as_empty_and_hides_no_other`, `a_copy_that_cannot_be_listed_read_or_mended_is_short_until_another_disk_has_taken_over`.

**Cost.** A whole volume is copied for one inode. With no spare disk it stays short, and says why, until `fsck` has run.
