# An S3 key that was being overwritten read as absent

**How it showed.** On a node with a legacy hub, a GET or a HEAD that met a PUT of the same key got 404 `NoSuchKey`, though the key had a value throughout.

**Found by.** The first runs of the recorder's acts `buckets` and `members`, within seconds.

**Cause.** A bucket's file goes with its last key and leaves no tombstone, so it looked like a file that migration has yet to copy. The legacy hub was asked for it, and knew no such repository.
The bridge reads the key again only after "no such file". Every scenario of that race ran on a node without a legacy hub.

**Fix.** The hub is never asked for a bucket's file (`hub/src/unimported.rs`).

**Test.** `a_read_that_is_overtaken_gets_the_new_object_during_a_migration_too`.

**Cost.** One more read for an uncopied file of a repository whose name ends in `.s3`.
