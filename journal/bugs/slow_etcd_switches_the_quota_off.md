# A slow etcd switched quotas off

**How it showed.** While each call to etcd took 1.2 s, a gateway that had not seen an account stored its files far beyond a full quota.

**Found by.** A test of the system's limits.

**Cause.** The read of the quota was dropped after 2 s, and the ledger had no way to say "unknown".

**Fix.** A ledger knows whether it has ever been read. Until then no file gets room: the upload waits for the read, and fails with a 503 if the metadata stays away. A later read that is slow goes on in the background, so that a new quota is learnt too.

**The same mistake elsewhere.** About 250 places drop the error of a call that they await. Most are hints, caches and probes, or fall to the safe side. [Memos](busy_gateway_lets_the_library_misfile.md) were the other case that was found.

**Test.** `slow_reads_switch_no_quota_off_and_refuse_nobody_else` in `crates/store/tests/store/quotas.rs`.

**What remains.** The allowance for history goes by what is known, so that a commit without files needs no second group of etcd. It applies once the slow read has ended.

**Cost.** While the group that has an account's quota is down, a gateway that has not seen the account takes no file from it, even if it has no quota.
