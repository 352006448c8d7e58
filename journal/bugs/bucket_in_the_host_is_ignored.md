# A bucket in the host name was ignored

**How it showed.** Amazon's JavaScript library names the bucket in the host. Behind a wildcard name, its PUT of `app/model.bin` to the bucket `backup` overwrote `model.bin` in the bucket `app`, and got a 200.

**Found by.** A study of newer clients, beside a MinIO that knew its domain.

**Cause.** We never looked at `Host`. The documents said that clients must put the bucket in the path, and nothing enforced it.

**Fix.** Under a name that `--s3-domain` gives, the host's bucket is served. Under any other, a request is [refused if its host may name a bucket](../bucket-in-the-host.md).

**Test.** `a_host_that_may_name_a_bucket_is_refused` and `a_domain_says_where_the_bucket_is`.

**Cost.** One metadata read for each request under a name that the node was not given. A site whose own name begins with one of its buckets must give that name.
