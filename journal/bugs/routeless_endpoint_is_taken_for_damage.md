# A proxy's plain 404 in front of S3 was taken for damage

**How it showed.** The proxy behind a cell's `endpoint` had no route, and answered everything with 404. Each cold read got a 500 that called its file damaged, although the standby was sound,
and `tessera status` went on reporting damage afterwards. Nothing was lost.

**Found by.** A tester of the operations.

**Cause.** [Only a write's 404](cell_404_reaches_writer.md) counted as an outage. For a read, a listing or a deletion, any 404 was the answer that there is no such object.

**Fix.** A 404 is that answer only if it has S3's code `NoSuchKey` (`objects/src/s3.rs`). Any other goes to the standby, and is tried again.

**Test.** `a_proxys_plain_404_is_an_outage_and_no_absence`.

**Cost.** A cell cannot be used through a proxy that replaces the bodies of S3's errors.
