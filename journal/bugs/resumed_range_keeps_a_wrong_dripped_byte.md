# rclone kept a wrong byte that had been dripped

**Found by.** A test of [the fix that drips](huge_file_ranges_unverified.md).

**How it showed.** The hub's copy was sound, and one transfer from it had a flipped byte. The gateway noticed and broke off, but rclone resumed with a range that has an end, and exited with 0.

**Cause.** The drip sent bytes on the word of one transfer, also for files of 10 to 256 MiB, whose ranges had never carried an unchecked byte. The mark of a spoiled file stops only ranges without an end.

**Fix.** Such files are not dripped. For longer ones, two fetches must agree before a byte is sent.

**Not built.** To refuse every range of a marked file, which would cost each read of a stored file a lookup, and miss a gateway that dies before it can compare.

**Test.** `no_byte_of_one_bad_transfer_is_dripped`.

**Cost.** A second fetch of 4 KiB. A client of a shorter file can time out on a hub that sends under about 2 MB/s, as it could before.
