# A resumed import trusted its saved part

**How it showed.** A worker died in a long file, and a bit of what it had stored rotted. The next worker finished the file, which
then read as an error, although the legacy hub's copy was sound.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Resuming checked that the saved chunks had records, and read only their tables.

**Fix.** It reads the saved part back, unless `inspect_reused` is off, and starts from the beginning if that fails.

**Test.** `an_import_whose_saved_chunks_have_rotted_starts_again`.

**Cost.** Each resumption reads the saved part from the cells. Time was not measured.
