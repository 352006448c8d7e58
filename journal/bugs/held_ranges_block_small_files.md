# Ranges that waited for the legacy hub's bucket held up inline files

**How it showed.** That bucket failed, and thirty readers asked for ranges of files of 10 MiB. Another repository's `config.json`, which needs no bucket, took 17 s. Once [such reads were held](hub_outage_hangs_xet.md), it took 139 s.

**Found by.** A tester of the fixes.

**Cause.** Both kinds of file took their memory from one queue of 256 MiB, and a read kept its share while it waited.

**Fix.** Each kind has its own 128 MiB.

**Test.** `ranges_that_wait_for_the_legacy_hubs_bucket_hold_up_no_inline_file`.

**Cost.** A gateway checks half as many small files at once: twelve of the largest.
