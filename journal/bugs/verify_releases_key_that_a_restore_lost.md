# `verify` released a bucket that had the only copy of a key

**How it showed.** An imported key was overwritten after a backup, and its old bytes were collected. After a restore it was absent. MinIO still had the object, but `verify` did not name the key, and said that MinIO could go.

**Found by.** A tester's script, on a real MinIO.

**Cause.** The restore gave the key the tombstone of a client's deletion.

**Fix.** An imported key now gets the tombstone of a key that was left behind. `verify` fails with `unreadable-key` until it is written, deleted or waived. It is not fetched by itself, because the file log does not tell an overwrite from a purge.

**Test.** `verify_releases_no_bucket_that_has_a_key_which_a_restore_lost`.

**Cost.** The operator must settle each such key. No format changes.

**A verdict from before the backup** used to stand, since the old server is usually off by then, and the takeover could never end. Such a restore now outdates it, as an upgrade does: it is withdrawn once the server is seen to be on (`a_verdict_does_not_outlast_a_restore_that_loses_a_key_of_a_running_server`).

**Still open.** A hub's `verify` also passes over a file that a restore has purged. There only a purge, a prune or a repository's deletion sweeps a file, and a purged file must not be imported again.
