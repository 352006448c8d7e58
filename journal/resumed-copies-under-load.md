# Why the recorder saw no long copy resumed

## The problem

The recorder's `load` must see at least one long copy resumed (P28). On a cluster it often saw none. On `020d30f` we repeated that with seeds 770812 and 9247.
Either the product lost saved progress, or the test struck when there was none.

## What we found

The recorder struck a worker once it had *read* 12 MB of a file of 36 MB. A worker reads up to about 100 MiB ahead of what it has *saved*, and a save takes
a pack, a manifest and several commits. In those two runs four of the six strikes came within 1.5 s of the order, and at least three while an etcd member or a storage daemon was struck too.

Nothing showed how much had been saved, so nodes now count it in `tessera_store_resumable_bytes_total`. With the same two seeds:

| Seed | Saved when 12 MB had been read | Saved just before the strike | Resumed from |
|---|---|---|---|
| 770812 | **0** | 2.1 MB | 2.1 MB |
| | 11.5 MB | 11.5 MB | 11.5 MB |
| | **0** | 2.1 MB | 2.1 MB |
| 9247 | 9.4 MB | 9.4 MB | 9.4 MB |
| | **0** | 3.0 MB | 3.0 MB |
| | **0** | 17.8 MB | 19.9 MB |

**The test was at fault.** Four of six strikes would have found nothing to resume, and the product lost no saved byte in any.

## The options

- **A longer file,** as the act `copies` has: 170 MB, struck after 120. That changes the workload of every reader, and still guesses.
- **Less reading ahead,** or a first save before any more is read. That slows every copy to please a test. At real sizes the loss is 100 MiB of a file of gigabytes.
- **Strike once the worker has both read 12 MB and saved something.** We chose this. If nothing is saved within the same ten seconds as before, it strikes anyway.

The files, the seeds, the faults and what the judge demands are unchanged. A worker that dies before its first save is now struck mostly by chance, by the other kills.
