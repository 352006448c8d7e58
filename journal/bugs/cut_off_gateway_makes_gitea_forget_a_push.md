# A gateway that is cut off makes Gitea forget a push

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** One of two gateways lost etcd while Gitea completed an upload in parts. `git push` succeeded, and every later clone failed.

**Cause.** The hold of 19 s was for each request. After the completion's 409, minio-go sent an abort on the same connection, which was held as long again. git-lfs had tried again after 30 s and succeeded by the other gateway. Gitea's first handler then failed, and removed the file's record.

**Fix.** `s3/src/holds.rs` gives the writes of minio-go for one key a shared time: 22 s for a write, its repetitions after a 5xx, and the completion after a last part, and 25 s with the abort. A repetition that has no time left gets a 409 at once, which ends the library's retries.
An abort never waits more than 3 s, since the failed write may have waited at another gateway. Any request that is given up closes its connection, so that a balancer can choose again.

**Test.** The tests in `holds.rs`, and `giteas_write_waits_for_no_slow_cell` for the connection.

**What no server can fix.** The removal is Gitea's, and follows any failure that reaches it after git-lfs's second try has succeeded. A gateway that is frozen, or cut off from Gitea, sends nothing in time, and so cannot bring the failure forward.
Nor do gateways that are cut off from etcd share what they have waited: a 503 from one, and then a hold at a second, still add up to 38 s. Refusing at once instead would fail every push during an election.

**Costs.** An abort by minio-go that takes over 3 s is dropped, and its parts count towards the quota for a day.

**Considered.** One deadline for the whole upload would refuse every large file. A deadline that counts the sending of a repeated body would refuse other users of that library on slow links.
