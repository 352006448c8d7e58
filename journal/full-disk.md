# A full disk

The runbook said that reads go on when the embedded store is full, and that `gc run --grace 0s` frees garbage at once. A review followed it on a
disk of 600 MB with 100 MB of garbage. Collection failed, because it writes a record before it deletes anything. The node then could not restart, because SQLite needs room for its log.

We had a test on a really full disk. It filled the disk with a file of its own, and made room by removing that file. So it never asked the
product to make room, and never restarted it.

| Option | What we found |
|---|---|
| Delete without writing, when the disk is full. | Condemning is what lets an upload rescue a chunk. A second protocol, used only in emergencies, would be the least tested code that deletes. |
| A file of reserved space that is removed when a write fails. | The users who filled the disk are still pushing, and would take that space before the operator does. |
| Refuse uploads below some amount of free space. | A log or another program can still take the rest. |
| **Both, with only some work allowed to use them.** | Chosen. |

The reserve is an eighth of the disk, and at most 256 MiB, which is room for four compactions. Up to 8 MiB of it is held as the file `reserved-space`, and given up
2 MiB at a time. Starting, collection, the operator's commands, purges and deletions may use it. Purges are among them because a disk that is full of wanted files has no garbage until someone
purges. A compaction may not use the last 2 MiB, since with a grace it frees nothing at first. Heartbeats may not use it at all, since they would hand it bit by bit to whatever is filling the disk.

The permission is a task-local flag. The alternative was a second handle to each engine, passed through every layer between a route and a commit. With the flag, work that forgets it is refused,
which is the safe way to be wrong.

It costs two cheap system calls for each commit and one for each object, on the embedded engines only.
