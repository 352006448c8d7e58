# A long file that came in parts got a Xet hash that no client computes

**Found by.** Reading the fix of [the same bug in short files](upload_gets_another_xet_hash.md).

**How it showed.** For a file of over 256 MiB from huggingface_hub without Xet, and for one that resembled an S3 upload in parts. The bytes and the SHA-256 were right.

**Cause.** Seams were cut again only up to that size, since that step held every chunk in memory, and reads all of a run of one byte. And a part could take over chunks that ended where its source's parts had.

**Fix.** Seams are cut again one part at a time, at any size (`store/src/parts/recut.rs`). A part of such an upload takes over only chunks that end by their content. So does every chunk that is not cut again, which makes the whole list the chunker's own.

**Test.** `so_is_one_of_any_length` and `so_is_one_whose_predecessor_was_cut_at_its_seams` in `crates/store/tests/store/parts.rs`.

**Cost.** Completion makes two reads for each seam, one after another: some 6,400 for 200 GB. A run of one byte is read from its first seam to its end. Beside an S3 upload, the chunks at that one's seams are stored anew, as for a whole file. Not timed.

**What remains.** Files that were stored earlier keep their hashes. S3 uploads in parts are not cut again, since they must complete within seconds.
