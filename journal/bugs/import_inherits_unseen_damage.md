# An import inherited damage that nobody had found

**How it showed.** A sound legacy file deduplicated against a rotten pack of another owner. Its repository switched, and the file
then read as an error.

**Found by.** The review of 89b5310.

**Cause.** Imports were exempt from reading back, on the ground that `verify` reads them. But the switch does not wait for
`verify`.

**Fix.** The exemption is gone. An import reads back what it reuses, and stores anew what fails.

**Test.** `by_default_neither_an_upload_nor_an_import_inherits_unseen_damage`.

**Cost.** Migration reads from the cells about as much as it copies from the legacy hub. Its speed was not measured.
