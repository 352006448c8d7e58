# An upload in parts got another Xet hash

**Found by.** Torture, in three runs of about a dozen: seeds 2030728768, 1265864588 and 2564890858. It was in no release.

**How it showed.** "BROKEN saved": gateways gave a file of over 4 MB a Xet hash that is not the one a client computes. Torture stops at the hash, so it did not compare the bytes. In the tests below they are right.

**Cause.** A part may take over a chunk of an earlier file that reaches beyond the part's end or start. That includes the start of the first part, if the file begins in the middle of another.
Its first chunk then ended where the other file's did, even if that was within the 8 KiB in which no chunk may end. Seams were cut again, but the file's start did not count as one.

**Wrong guess.** We first suspected the seams that two parts share. Those are sound, since the earlier file had the same bytes from the same boundary on.

**Fix.** The start is cut again if its chunk is such a remnant.

**Since fixed too:** [long files, and those that resemble an S3 upload in parts](parts_get_another_xet_hash.md).

**Tests.** `a_file_that_begins_within_a_chunk_of_its_predecessor_is_cut_as_if_it_had_come_whole`, and `overlapping_files_in_parts_are_cut_as_if_they_had_come_whole`, which draws files as torture does. Both failed before the fix.
The earlier test only ever put bytes in front of a file, and never took any away.
