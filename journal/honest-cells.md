# Cells whose failures looked like answers

A study at 020d30fa ran nodes against a mock of S3 and against MinIO. Its scripts were run again on both commits, once each, on a busy machine.

| Fault | 020d30fa | Now |
|---|---|---|
| An error inside a listing's 200 | `gc` exits 0 and leaves 35 of 40 strays. A second store claims the bucket, and the owner no longer starts. | `gc` fails, and no claim is written. |
| One write a second to a name | The witness went backwards in 8 of 26 writes (5 of 26 in the study). 329 PUTs were refused in 95 pushes. | 0 of 19. 20 were refused in 55 pushes. |
| A node lacks a cell that has packs | It is ready and healthy, and fails 5 of 20 downloads (3 in the study). | It refuses to start. |
| A bucket with versioning | "Freed 50.0 MB", and nothing was. | "Freed 0 B", and "NOT FREED 50.0 MB". |

## The witness

The S3 library repeats a refused PUT for 15 s, with the value that it had at first.

- A conditional PUT would be exact, but Tessera needs none anywhere else, and not every store has one.
- A new name for each checkpoint needs listings, and nodes of 020d30fa would not read it.
- **Chosen:** send the PUT once. Both callers already read the witness again before they retry.

A request that is slow in flight can still land late, as `witness.pml` has always allowed, so the model is unchanged. One refusal now
delays a checkpoint by 2 s on etcd and 5 s on SQLite. The witness still exceeds one write a second.

## A cell that is left out

The first idea was to refuse every node that lacks a listed cell. That breaks the way in which cells are added: the first restarted node
lists the cell, and all others would stop being ready. A record of the cells that were ever writable would miss those closed before it existed.
So a node that lacks a listed cell looks at 20,000 pack records, when it starts and when `/health/cluster` is asked. A read that meets the cell
also makes it unready. Nothing polls, so a running node can fail a download before it knows.

## Versioning

Refusing the bucket would stop stores that run today. Deleting versions needs another right, and defeats what the operator may have wanted.
So the report tells the truth. It judges by the latest write's `x-amz-version-id`, which costs no request. It counts as freed an object
that was written with versioning on and deleted after that was suspended.

## An object that keeps failing

A restore stopped at a bad sector, and a check at an object that S3 always answers with 500. Neither named a file.
Calling every lasting error damage would raise false alarms whenever Ceph recovers. So it takes a 500 for 15 s, a good read of another object,
and a 500 for 15 s more. Only reads of whole objects judge so; a download goes on waiting. A check takes about a minute over such an object.
The verdict only marks the pack, as a missing object does, and the next check clears it.
