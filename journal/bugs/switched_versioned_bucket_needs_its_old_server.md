# A switched bucket with versions needs its old server

**Found by.** A test of the fixes to buckets, with real clients and a real MinIO.

**How it showed.** With `versioning` waived and MinIO down between the switch and `verify`, listings of inner folders and reads of absent keys got a 503 after 19 s.

**Cause.** A delete marker may hide keys, and no import sees one. So only the old server can say that a key in a folder is absent.

**Fix.** After its freeze, a repository lists its versions twice, and records eight bytes for each delete marker (`bucket-takeover/src/hidden/markers.rs`). The root's list covers the prefixes that have no repository. A folder without a marker then needs no question.
To give up on the server after a while was rejected: that would answer 404 for a key that exists, and let `If-None-Match` replace it.

**Test.** `a_switched_bucket_with_versions_needs_its_old_server_only_under_markers`.

**Cost.** Two listings of versions for each repository, and two of the whole bucket. No switch fails for want of them. A repository that switched before level six gets its record at the next `migrate start`.

**What remains.** Under a folder whose name is or was a key, only the old server knows what there is. The same holds everywhere if it will not list its versions.
