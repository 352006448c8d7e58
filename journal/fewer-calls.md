# Who calls the metadata, and what was taken away

## The problem

At 24 Gb/s, 70% of the main job's reads of the metadata were of tokens, 12,000 a second. A switch tries each of its owner's tokens, about 500 there, and read each record
up to four times, a call each: to ask the hub whose it is, to try it, before the seal and under it.

## Tokens in bulk

| For an owner with T tokens in P partitions | Calls | Keys |
|---|---|---|
| Before | 3 T to 4 T | 6 T to 8 T |
| After | 3 P, at most 3 T, in three bursts | 3 T |

Records and ceilings are read once for the trials, and again only if the hub had news. Before the seal only new tokens are looked at. Under it every record is read again, as the
rule demands, but without its ceiling. Reading early widens no right, since it is the same as a worker that was slow.

We considered a marker under the owner, which each gain would touch, so that a seal needs one read. It would add a commit for each owner of each new token, and change the rule. Not built.

## Who calls now

`tessera_metadata_table_calls_total` counts calls by table, and the benchmark's JSON keeps it. This is `bench --cluster --gbps 2 --seconds 20`, once, on an overloaded machine: 260 pulls, 13 pushes and 9,131 calls.

| Tables | Calls | For |
|---|---|---|
| Tokens and their ceilings | 2,100 | At least 960 for the trials of two switches. The rest authenticate, look whether a URL's token has ended, and examine new tokens. |
| Accounts, names, kept tokens, salvages | 1,400 | Nearly all for examining new tokens. |
| Repositories | 1,140 | Each resolve, and examinations, which read all of an owner's. |
| Notices, jobs, orders, the rate | 1,700 | Most of it grows with the workers, and not with the load. |
| Roots, packs, hints, pins | 1,600 | Files that are read, pushed and migrated. |
| Memos, and other notes of downloads | 590 | Old clients' HEADs. 150 are commits, which a [right answer needs](xet-on-branches.md). |

A read by commit id was noted with a commit by every gateway that served it. Each now reads the note first.

## Against the targets

Requests to etcd by its own count, with four groups, one node, files of 14 MB and pushes by huggingface_hub. One run each, on a busy machine.

| | Target | 020d30f | With reads from two members | And whole bursts in one batch |
|---|---|---|---|---|
@ROWS@

@TEXT@
