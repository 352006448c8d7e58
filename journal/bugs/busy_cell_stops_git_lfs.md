# A busy cell stops git-lfs

**How it showed.** git-lfs sent eight files of 60 MiB to a gateway whose cell took 64 Mb/s. After 420 s none was stored. That breaks P10 and P11.

**Found by.** A test of the clients under load.

**Cause.** The gateway takes all the bodies in at once, and is then silent for longer than git-lfs's 30 s while their packs share the link.

**Fix.** None yet. The timer is the client's, so [the fix for S3](busy_cell_fails_every_s3_upload.md) does not help. Bodies would have to be read at the cell's pace, never in silence, and in smaller packs, so that little is left after the last byte.

**Measured again,** now that writes queue. git-lfs pushed eight files of 12 MiB. With a cell of 1 MB/s it ended well after 179 s and 24 PUTs, and the cell took 165 MiB. With 0.3 MB/s it gave up after 513 s and 72 PUTs.

**Weighed, and not built.** To begin a 200 with spaces would keep git-lfs waiting, and its `verify` would catch a failure. But the status would come before the file is saved, and git-lfs does not retry after a failed `verify`, so a restart would fail a push that now survives it.
A 429 for the batch, while an earlier try is still being stored, would spare the repeats. It needs a memo for all gateways, and only stretches the eight tries.

**Test.** `lab/scenarios/known-issues/stuck/busy_cell_stops_git_lfs.py`, which is expected to fail.

**Cost.** None.
