# Objects gained `Cache-Control: no-store`

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** `aws s3 cp` of a large object stored that header with the copy, although the source had none.

**Cause.** The listener gives it to every answer that lacks one. To an S3 client it is the object's metadata.

**Fix.** Such an object is served with `Vary: *`, which forbids caching too and is no metadata. The listener then adds nothing. Simply leaving the header out would let a proxy keep the answer to a presigned URL.

**Test.** `an_object_gains_no_cache_control`.

**Older stores.** Copies that have gained the header keep it, since nothing tells it from one that a client meant.
