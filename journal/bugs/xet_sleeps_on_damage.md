# hf_xet slept on a damaged chunk

**How it showed.** A stored chunk was damaged. huggingface_hub 0.36 and 1.8 neither failed nor asked again.

**Cause.** The fetch got a 500 every time, and two errors that can be retried put those releases to sleep for hours.

**Fix.** It gets a 422 (`gateway/src/chunk_api/damage.rs`). Damage that shows after the body has begun still breaks the connection, so the
node notes the segment, and reads it through before it answers the retry. A retry that reaches another gateway can still be broken off a
second time.

**Test.** `the_second_xet_fetch_of_damaged_bytes_is_refused_for_good` in `lab/scenarios/tests/store/damage.rs`.

**Cost.** These failures are not counted among the 5xx. A cell that fails three reads in a row now fails the download, and is not retried.
