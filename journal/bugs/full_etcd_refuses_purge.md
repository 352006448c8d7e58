# A full etcd group refused the purges and deletions that would make room

**How it showed.** The recorder's act `full` asks for a purge while the bucket is full, but not while etcd is. In its record of seed 5294, the load
beside it had a purge refused with a 507, which the fault excused. P42 says that a full store can purge. A repository's deletion was refused too, and the file
was still served. Nothing was lost.

**Found by.** The recorder.

**Cause.** At its quota etcd refuses a transaction that stores a key, and a purge and a deletion each store some. The embedded store keeps the end
of its disk for them. Nothing kept the end of etcd's quota.

**Fix.** etcd overlooks puts in nested transactions, and only two counters outside them made it refuse our batches. The work that may use the embedded store's reserve
now nests those too (`metadata/src/etcd/overdraft.rs`). That is purges, deletions, changes of visibility, collection, the operator's commands and a node's start.
A limit below the quota was not needed, and would have had to guess both the quota and the size. Other writes are refused until the operator
[clears etcd's alarm](../../docs/operate/deploy.md#metadata), which etcd never does by itself.

**Test.** `a_full_group_takes_purges_deletions_and_collections_but_no_upload`.

**Cost.** Each process may write 256 MiB of records to a full group, after which it is refused as before. Such work shares no batch with other commits. That was not measured.
