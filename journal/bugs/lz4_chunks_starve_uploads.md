# A few megabytes of packs held up everyone's uploads

**How it showed.** Beside 3.4 MB of another account's requests, an upload of 2 MB waited 45 s on two cores.

**Found by.** The review of 89b5310.

**Cause.** The library's decoder clears a buffer of the block size that a frame declares, which can be 8 MiB for one byte. 8,192
such chunks were one piece of work, in a queue that serves all uploads in order of arrival.

**Fix.** `xet/src/lz4.rs` decodes each block straight into the chunk's own buffer. A batch has at most 64 chunks. One account has
at most two batches in the queue for each thread, so that packs of zeros, which are also cheap to send, cannot fill it either.

**Test.** `a_frame_costs_no_more_than_its_bytes_whatever_blocks_it_declares` and
`one_account_has_only_a_few_batches_in_the_queue_that_all_share`.

**Cost.** LZ4's legacy frame, which Xet never wrote, gets a 400. A frame's own checksums are no longer compared, but the hash of
its chunk still is. Speed was not measured.
