# Unfinished pushes filled the disk

**How it showed.** One account parked 900 MB in a node's `TMPDIR`, with `upload_disk` at 64 MiB.

**Found by.** A test of a node's limits.

**Cause.** A pack waited in a temporary file that was charged to nothing.

**Fix.** It waits in the data directory, and is charged to its owner's share of `upload_disk` until it is dropped. So are the bases of a thin pack. A push that finds no room is told to try again.

**Test.** `waiting_packs_share_the_disk_that_uploads_have`.

**Cost.** A pack can have at most half of `upload_disk`, which is 16 GiB by default.
