# On S3, an upload was acknowledged on stored chunks that could not be read

**How it showed.** A bucket lost an object, or a bit of one. A whole file, a shard and "already exists" were then each
acknowledged on it, and the file read as an error.

**Found by.** The review of 89b5310.

**Cause.** `inspect_reused` was off by default on S3. Also, an upload of a file that had a root kept that root even if it had just
failed to read back, unless the damage had reached the pack's record.

**Fix.** It is on by default everywhere, and the setting remains. An earlier root with other packs is kept only if it reads back
within 10 s; otherwise the upload's own, which has been read back, takes its place. [Copies](copy_inherits_unseen_damage.md) are
read back too.

**Test.** `by_default_neither_an_upload_nor_an_import_inherits_unseen_damage`.

**Cost.** Bytes read from S3 for each byte of a 32 MiB file that was pushed to a node with empty caches, with [new packs read
back](new_pack_is_not_read_back.md) too: a new file 1.0 by either protocol (before: 0); the next checkpoint, 75% shared, 1.0 whole
(0) and 1.75 as chunks (0.75); the same file again 1.0 (0). A push on S3 also pins and checks its packs once more, as one to a
directory always did. Time was not measured.
