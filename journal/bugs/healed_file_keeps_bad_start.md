# A download resumed onto damaged bytes once its file was healed

**How it showed.** A download of a file that had rotted on the legacy hub was cut short at its end. The owner uploaded the file again, and
the same download then resumed and succeeded, with the wrong bytes in its start.

**Found by.** The review of 89b5310.

**Cause.** The mark of a failed hash meant nothing once the file had a root, but the partial file was still on the client's disk.

**Fix.** A failed hash also leaves a mark that lasts as long as the repository (`catalog/src/corrupt_partials.rs`). A range without an end of such a
file gets a 412, except from aria2, which checks the whole. Whole downloads and ranges with an end are served, so hf_xet, git-lfs and
`tessera pull` are not affected.

**Test.** `a_start_with_damaged_bytes_is_not_resumed_once_the_file_is_healed` in `lab/scenarios/tests/migration/ranges.rs`.

**Cost.** A new table, `spoiled`, and one more read of metadata for each range without an end. curl, wget and huggingface_hub without Xet
can never again resume a file that once failed its hash, even if their own start is sound. Not measured.
