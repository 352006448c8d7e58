# A pointer with too small a size gave a truncated file

**How it showed.** A hand-written pointer had the right hash and too small a size. After the switch, hf_xet fetched only that many bytes and
reported success. On the legacy hub the library had failed its check of the length.

**Found by.** The review of 89b5310.

**Cause.** The pointer's size was stated beside a Xet hash, in a resolve and in listings, and hf_xet believes it.

**Fix.** A Xet hash is given only beside the file's own size (`XetFile` in `catalog/src/locate.rs`). Without it the library fetches the
whole file and fails as it did on the legacy hub. If the true size shows only after the resolve, the reconstruction is refused, since the
receipt has the size that was stated.

**Test.** `a_pointer_with_too_small_a_size_gives_no_truncated_file` in `lab/scenarios/tests/migration/real_hub.rs`.

`a_wrong_size_that_was_told_before_the_copy_gives_no_truncated_file_after` is for a download that spans the copy.

**Cost.** Such a path is not offered by the chunk protocol.
