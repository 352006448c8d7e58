# Restoring on own disks

On S3 a restore only needs the buckets' addresses. On own disks the table that says where each volume lies is among what was lost, and the backup's copy may name disks that have all been drained since.

## Reading the packs

| Option | Why not, or why |
|---|---|
| Load the backup, let the disks join and correct the table, and read through the usual cell | A restore rehearses before it claims anything, and disks can join only a store that has its new epoch. Nor could it tell when the last disk had spoken. |
| Ask every disk for its volumes, and read each volume as the union of its copies | Chosen. It needs no disk to have proved its age, so the rehearsal and the real run read the same. |

Bytes that pass their checksums are right whoever has them. An absence takes every disk that has the volume. If one of those stops answering, the restore fails, since it would otherwise call a file lost without naming that disk.

A restore must copy a pack whose deletion was announced but has not happened. Only that needs disks which have joined, so a disk server, unlike a node, opens a store that is still being taken over.

## Knowing every disk

A disk takes no volume until a worker has written its address to the places. We considered relying on the volumes' records, since each names all three holders. But a volume whose holders all joined after the backup, and are all away, would then be unknown.
The server cannot log itself as it joins, because the first three disks must join before there are places.

Each disk is also told the current list of places, so `backup fetch` can begin at any server.

## What we had missed

- **The likeliest disaster could not be restored.** With four machines, losing two loses etcd's majority and leaves two disks. The claims need three. A new disk gets its id by joining a store, and there is none until the claims are written.
  A disk server now labels an empty disk as soon as a backup has been loaded.
- **Three lost places stopped the store for good,** although every pack might be safe: no node starts without reading its claim. `--lost-cell` now makes a new list from what the others have.
- **A running disk server never noticed a takeover in the same etcd.** Each mark now reads the store's epoch too.
- **A disk server that outlives its etcd is slow to join the new one.** In the scenario the first push took 86 s, since each call on the old handle takes 20 s to fail. The runbook has the servers restarted.
