# Answers that grew with the store

A review tried each operation at three sizes, and found two answers that read far more than they returned.

## The first `status`

A node kept its last count in memory only. After a restart it read every pack record before it answered: 6.5 s at 800,000 packs, and a store of 200 million would take half an hour.

| Option | For | Against |
|---|---|---|
| Keep totals on the write path | Always exact | A hot key, or 4,096 of them that can drift. |
| Save the last count | One read | A store that was never counted has none. |
| Sample | Packs are spread by hash, so 1,000 give a standard error of 3% | Files are not spread evenly, and must still be read. Rare damage is missed. |

We save the count, and sample only while there is none. `tessera-lab measure first-status`, at 400,000, 800,000 and 3.2 million packs: one record is read after
a restart. In a store that was never counted, 1,000 are read, and the estimates were 0.98, 0.96 and 1.00 of the truth. A store of under 250,000 packs is still counted
afresh, because scripts expect a small store's figures to be exact.

## `lfs-files`

Each object is listed with a path, and trees lead only from paths to objects. So a page walked history until it had found all its objects, and one that was never committed made it walk to the end:
199 s at 48,000 commits.

| Option | Against |
|---|---|
| Stop after some commits | An old checkpoint would be listed with no path, like an object that was never committed. People choose what to purge by that path. |
| Build an index on first use | The first page is as slow as before. |
| **Each commit records where it added each file** | One more record for each distinct file. It joins the commit's transaction, so a small commit makes no more calls. |

A short walk still comes first, so a small repository gets exactly the answers that it did. At first an entry was believed if its commit existed and its ref was at least as
high. [That named false paths](bugs/lfs_files_names_a_false_path.md), so now every branch's head is searched whole, and an entry is believed only if a scan of the commits shows
that a ref reaches it. Otherwise, and in a repository from version 0.1, the walk goes on to the end. So a page is still slow if one of its files was last added on a branch that has been deleted.

Before that change, `tessera-lab measure lfs-files` read a page of 100 with one uncommitted object, on a cold node. At 3,000, 12,000 and 48,000 commits it read 299, 404 and 435 records, and
160, 155 and 164 KiB.
