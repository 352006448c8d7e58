# When an upload ends

No request ends a Xet upload. The collector took the commit of one of its files for the end, and dropped what it had been offered. A later
shard was then refused, if the offered file had been purged meanwhile. That breaks **reachable**. A review of all open bugs judged it remote.

| Option | Verdict |
|---|---|
| End offers at the commit | Space comes back soonest, and the promise is broken. |
| Keep the offers of which no shard has named anything | A first file that shares one chunk defeats it. |
| End them once every chunk that was asked about is in an accepted file | Not built. It may cover the stock clients, but not one that fills a second file from its first answer. |
| **Keep offers until `--upload-timeout`** | Chosen. It removes a table, a write from each forwarded commit, and the collector's reading of commits. |

No model changed, since `gc.pml` lets a pin go at any moment.

## The price

With the default grace of 22 days, garbage waits up to a day longer. With `--grace 0s` the difference is plain. Five checkpoints of 20 MB
were pushed with hf_xet, each under two names, and purged at once:

| `gc run --grace 0s` | Dry run frees | Run frees |
|---|---|---|
| 020d30fa | 0 B | 100 MB |
| Now | 0 B | 0 B |

An operator who wants that space now must add `--upload-timeout 0s`, which also ends uploads that are under way. The report counts the open uploads, and names the flag.
The guess was that two tests demanded the earlier freeing. Five did, and a benchmark relied on it.

`tessera push` knows when it has finished, so it says so with `DELETE /v1/upload`, and pays none of this price.

An offer also remains a right to name a purged file's chunks until its pass expires, after six hours, and no longer only until a collection.

## The dry run

It understated because it marked pins that a real run drops first. Those of committed uploads are now kept by both. Those of idle uploads
and the roots of abandoned duplicates are now left out of its mark.
