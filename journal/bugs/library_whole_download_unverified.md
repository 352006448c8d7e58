# Rot on the legacy hub reached the caches of hf_xet and hf_transfer

**How it showed.** One bit of a 60 MiB file had flipped on the legacy hub. `hf_hub_download` succeeded, and cached the wrong bytes under the
right hash.

**Found by.** The review of 89b5310.

**Cause.** Only a request for a whole file was checked, and both clients fetch whole files as ranges.

**Fix.** A gateway reads the file whole before it sends a range, keeps a hash of each block, and sends only blocks that still have theirs
(now [one reading](../one-reading.md)). It does so for every range of a file of up to 256 MiB. For a longer file it does so for ranges of 8 MiB or
more, if the hub can send the file in a minute. Beyond that, clients would give up first, and ranges are relayed unchecked as before.
Leaving out the Xet headers would not do, since the library then refuses any file over 50 GB.

**Test.** `no_part_of_a_large_file_is_relayed_whose_damage_nobody_has_seen` and
`a_large_file_that_rots_after_its_check_gives_no_wrong_range` in `lab/scenarios/tests/migration/ranges.rs`.

**Cost.** Until a file has been copied, each gateway that serves ranges of it reads it once more from the legacy hub, and its first range
waits for that. Ranges are widened to blocks of 256 KiB or more. The hashes take at most 128 MiB. With a made-up hub of 20 MB/s,
ranges of a 200 GB file came at once, and the first long range of a 5 GB file waited 5 s more. Nothing else was measured.
