# A copy onto itself ignored its checksum

**How it showed.** Before the freeze, a client added a SHA-256 checksum by copying an object onto itself. It got a 200, and the object never had that checksum.

**Found by.** A test of a bucket's takeover on a real MinIO.

**Cause.** Such a copy is [left to the old server](adding_a_checksum_undoes_new_metadata.md), and MinIO takes no new checksum.

**Fix.** The old server still makes it, but the gateway first reads the object, and keeps the checksum on its own copy, as for a PUT. To send a PUT instead could bring back older bytes on a server that ignores conditions.
If the object came in parts, or the old server has a checksum of it, ours would not be shown, so the request gets `NotImplemented` until the freeze.

**Test.** `a_forwarded_copy_onto_itself_adds_its_checksum`.

**Cost.** That refusal, also before a server that would have obeyed. Such a copy reads the object, and needs room for it in a quota.
