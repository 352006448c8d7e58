# `verify` excused a key that had been taken for deleted

**How it showed.** A PUT failed before the freeze, and the old server then denied its key and left it out of its listings. The key counted as deleted. Once it was listed again, `verify` named it in a note, and released the bucket.

**Found by.** A script with a proxy before a real MinIO.

**Cause.** `verify` put every difference in such a key down to the write whose outcome was unknown.

**Fix.** A late write explains no object from before the freeze, so that fails `verify` as `unreadable-key`. `verify` also asks by name for each unlisted key that was imported as absent (`models/key_verify.pml`).

**Test.** `verify_fails_for_a_key_that_was_denied_and_unlisted_after_a_failed_put`.

**Cost.** Two requests for each key that was imported as absent. A server that dates an object by the start of its upload can make a late write fail `verify` too, until its key is written or deleted.

**Still open.** The key gets a 404 until the operator writes it, which the script of this name shows. A note does not say whether its write was a deletion, and a copy can outlive a deletion, so the import has nothing to set against the server's denials. An object from the very second of the freeze still gets only a note.
