# A request whose host named an absent bucket went to the bucket in its path

**Found by.** Reading [the design](../bucket-in-the-host.md) against the promises.

**How it showed.** Without `--s3-domain`, a PUT of `app/model` at `absent.s3.test` overwrote `model` in the bucket `app`.

**Cause.** A name was refused only if it might stand for a bucket of the requester's own.

**Fix.** Every name with a dot is refused unless it is an address, one of the node's own URLs, or under `--s3-domain`. The refusal names both settings that would end it. The lookup of buckets is gone.

**Test.** `a_host_that_may_name_a_bucket_is_refused`, which failed before the fix. It had asked that such names be served, and now asks that of names without a dot.

**Cost.** A site whose S3 clients use such a name, and which has not given it as the manual asks, must do so before it upgrades.
