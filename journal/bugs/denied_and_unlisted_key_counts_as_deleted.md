# `verify` excused a key that had been taken for deleted

**How it showed.** A PUT failed before the freeze, and the old server then denied its key and left it out of its listings. The key counted as deleted. Once it was listed again, `verify` named it in a note, and released the bucket.

**Found by.** A script with a proxy before a real MinIO.

**Cause.** The import took any noted key that the server denied for deleted, and `verify` put every difference in such a key down to the write whose outcome was unknown.

**Fix.** A forwarded deletion is recorded together with its note, and that record outlasts the note. A noted key whose bytes we hold, and that has no such record, blocks as `unreadable-key` if it has gone. Its readers get a 503.
The record must outlast the note because a copy can outlive an acknowledged deletion.
Each note also says [which ETag its write would make](../what-a-bucket-hides.md), so `verify` excuses no other object. It asks by name for each unlisted key that was imported as absent (`models/key_verify.pml`).

**Not built.** To block for every absent key whose note is no deletion. A PUT of a new key that times out is an ordinary fault, and would then stop the switch and every listing of its folder.
So a key of which we hold nothing, and that the server denies and leaves out throughout the import, is absent until the operator writes it. It looks exactly like that new key. `verify` fails once the server shows it.

**Test.** `a_copied_key_that_is_denied_and_unlisted_after_a_failed_put_blocks` and `verify_fails_for_a_key_that_was_denied_and_unlisted_after_a_failed_put`.

**Cost.** One record for each key that is deleted before the freeze, until the bucket is detached. Two requests for each key that was imported as absent. A deletion that an earlier release left in doubt can block, until it is repeated.
