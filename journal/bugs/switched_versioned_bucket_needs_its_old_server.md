# A switched bucket with versions needs its old server

**Found by.** A test of the fixes to buckets, with real clients and a real MinIO.

**How it showed.** With `versioning` waived and MinIO down between the switch and `verify`, listings of inner folders and reads of absent keys got a 503 after 19 s.

**Cause.** A delete marker may hide keys, and no import sees one. So only the old server can say that a key in a folder is absent.

**Open.** To give up on the server after a while would answer 404 for a key that exists, and let `If-None-Match` replace it. A right fix records the markers during the import, from a listing of versions. It has no test yet.
