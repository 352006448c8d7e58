# A shard whose chunks took long to read back never finished

**How it showed.** A client that hung up and sent its shard again was never answered, however often it tried.

**Found by.** The review of 89b5310.

**Cause.** Each attempt read the reused chunks back from the start.

**Fix.** Once an attempt has taken half a second, it marks each pack that it has read with an empty pin of its upload
(`store/src/chunked/inspection.rs`). Any gateway skips what is marked, and the marks end with the upload. Four packs are read at
once, and a finished SHA-256 is remembered as a partial one was.

**Test.** `a_shard_that_is_sent_again_goes_on_reading_back_where_any_node_stopped`.

**Cost.** A slow shard makes one more commit for each pack that it reuses. No format changed. Time was not measured.
