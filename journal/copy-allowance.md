# Copies to the legacy hub that nobody sent

## The problem

Until a repository switches, every file must also reach the legacy hub whole. A chunk client sends only what is new, so a shard of 96 KiB
made a gateway write 1 GiB there, and one of a few megabytes could state 2 TiB. Our first fix shared the copies fairly between accounts, and
left their amount unbounded. The hub does not deduplicate, and everyone depends on its disks until the end.

The honest case looks much the same. One account pushes checkpoints of 200 GB that share 90% of their bytes, and a copy of a model into
another repository sends nothing at all.

## The options

These were weighed, and not measured.

| Option | Why not, or why |
|---|---|
| Refuse a file that is some multiple of what its upload sent. | It refuses a plain copy, and an upload that was resumed under a new pass. |
| Do not copy such files. | The hub would be incomplete, and the operator could not back out. |
| Slow the copies down. | Slow copies keep their places for hours, and clients hang up and begin again. |
| Leave it to quotas. | There is none by default, and a copy that is broken off and repeated stores nothing. |
| Count in the metadata store. | It is exact across gateways, but adds a commit to every push. |
| **A balance for each account in each gateway's memory.** | Chosen. |

## The choice

An account gains 4 TiB a day, and 32 bytes for each byte that it sends. So checkpoints that
share up to 97% pay for themselves at any rate, and those that share 90% pay for three attempts each. Bytes are counted as they arrive, before
they are decompressed. A copy is paid for before it begins, and gets back what it did not send, so breaking it off gains nothing.

We first chose 512 GiB, which covers the largest file. But a checkpoint is many files, and its packs are spread over all gateways while its shard reaches
one. A first push of five files of 200 GB would have been refused. And 4 TiB a day is only what a link of 400 Mb/s could upload whole.

A byte that only repeats another of the same file costs 16, since nobody had to store it. A sparse file of up to 256 GiB still passes. The refusal is a 403
that names three ways out. One is to upload the file whole, which needs no allowance.

The bound is for each gateway, so an attacker who reaches a hundred has a hundred allowances. Only a quota bounds an account across all of them.
