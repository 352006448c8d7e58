# An outage of the hub's storage looked like a missing file

**How it showed.** While the storage answered every download with a 500 or a 503, `migrate waive NAME missing-file` gave up sound files.

**Found by.** A reading of the documents, which stated it as a limit.

**Cause.** The hub was asked only whether it still offered downloads, which it does without its storage.

**Fix.** A file on which the hub keeps failing can be given up only if the hub serves a byte of one of some 16 other large files, or has no other (`hub-takeover/src/import/outage.rs`). A 404 is still believed.

**Test.** `no_file_can_be_given_up_while_the_hubs_storage_serves_no_other` in `lab/scenarios/tests/migration/damage.rs`.

**Cost.** Up to some 50 small requests after each such failure. If the storage fails on everything for good, only `migrate salvage` is left.

**Still open.** The script `unmounted_storage_looks_lost` shows a case that remains, and is expected to fail.
