# A waiver of a direct write gave up the inventory

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** After `direct-write` was waived for one stray file, `verify --inventory` passed and released MinIO, although Tessera lacked the listed keys.

**Cause.** `verify` gave a key that has only a trace the reason `direct-write`, and a start fetched nothing under that waiver.

**Fix.** A traced key is one that a gateway has met or the operator has named. Its absence is now a problem that no waiver covers, and a start fetches such keys under the waiver too. Deleting one through a gateway gives it up.

**Test.** `a_waiver_of_direct_writes_gives_up_no_named_key`.

**Older stores.** Format level six withdraws an earlier verdict while the server is on, so `verify` then names these keys. Nothing can bring them back once it is gone.
