# Fetching missing keys undoes a deletion that 0.2 answered

**How it showed.** Version 0.2 had missed a key, and answered its deletion with a 204. After the upgrade, `migrate start` fetched it.

**Found by.** Reading the code of a fix.

**Cause.** Under a prefix that had no repository, that release recorded nothing of a deletion.

**Fix.** The store is the same whether or not the key was deleted, so we first thought that no fix was possible. But the operator can know. Under a prefix that such a bucket's index lacked, neither a start nor a read fetches a key by itself.
`verify` names each, and fails until it is deleted through a gateway, or named in `--inventory` and fetched. Every later release leaves a record when it freezes a bucket's root, which tells those buckets from the others.

**Test.** `a_key_whose_deletion_may_have_left_no_record_is_fetched_only_by_name`.

**Cost.** None in a bucket that a later release switched. The search of MinIO's disk lists such a key too if it is hidden, so the operator must take it out of that inventory.
