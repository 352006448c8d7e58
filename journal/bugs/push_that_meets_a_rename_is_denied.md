# `tessera push` was denied if its repository was renamed during the upload

**Found by.** A test of our client.

**How it showed.** It exited with 4, which a script does not try again.

**Cause.** A pass names an incarnation, and the chunk API answers 403 once that has ended for any reason.

**Fix.** After a 403 the push asks for a new pass. If that request is redirected to a new name, it begins its upload again. Without a redirect it fails as before, so it never follows a deletion to a namesake.

**Not built.** A 503 from the chunk API. No retry with that pass can succeed, and two such errors put some releases of hf_xet to sleep for hours.

**Test.** `a_push_outlasts_a_rename_but_follows_no_deletion_to_a_namesake`.

**Cost.** The chunks are sent again. An upload by hf_xet still fails with the 403, and must be run again.
