# Reads that do not wait for etcd's disk

## The problem

[On own disks](main-job-on-disks.md), resolves waited up to 1.8 s whenever etcd's syncs were slow. Our reads never use etcd's log or its `ReadIndex`, so neither was the cause. There were three others.

| Cause | Why a read waited | Now |
|---|---|---|
| The database's sync | A member holds its read lock for both of bbolt's syncs. Each synced after 500 puts, and all three count the same puts. So under load they stood still **together**, several times a second, and asking the quicker two gained nothing. | The leader's guard has them sync in turn (`etcd-guard/src/sync_turns.rs`). |
| The claim of a checkpoint | It had no stamp, so two members were no pair until both had it. A follower learns of a commit only after its present sync of the log. That held all reads, twice a second. | It counts as stamped. `pairs.pml` already had such writes, as those to other partitions. |
| A node's two batches in flight | A read of a partition that has just been written waits for a follower's log. Two such reads held up all others. | Such a batch leaves its room to others, up to 14 of them. A group that is merely slow still gets two. |

## Options for the first

| Option | Verdict |
|---|---|
| Sync seldom, at times that differ by chance | etcd 3.4 copies its unsynced puts for every read, so ten seconds' worth would cost a megabyte each. |
| Let the guard skip or defer the database's syncs | A loss of power would damage all three databases. |
| Serve reads from a copy in the guard | It would hold the whole database, and need every rule about damaged members again. |
| Believe equal records whose stamps are one commit apart | No record can come and go in one commit. But one damaged member that hides that commit would then be believed. |
| **Turns** | Chosen. No promise rests on them, since the log makes a write durable. |

etcd has no call that only syncs. A request for a snapshot does so first, and the guard drops it on a connection with a window of 64 bytes.

## What it gains

`tessera-lab measure slow-member --healthy --nodes 4 --commits 100`, with each `fdatasync` of etcd held for 200 ms. A script in etcd's place does that:
`exec strace -D -f --seccomp-bpf -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=200000 etcd "$@"`. These are single runs of unoptimised builds, on a crowded machine.

| Read's median and p99, ms | 64 partitions | 4,096, as in a cluster |
|---|---|---|
| Before | 35, 480 | |
| With turns and stamped claims | 3.2, 200 | |
| With the room in the lane, beside the old guards | 34, 427 | 11, 412 |
| With all three | 2.3, 103 | **2.3, 30** |

The first two rows had 200 reads a second, and the others 300. A commit's median stays at about four syncs.
Three later runs of the release build of `f1d5439f`, with 4,096 partitions, had medians of 0.9 to 1.3 ms and a p99 of 28 or 29. That is the grace of the third member.

In the main job, `bench --cluster --objects disks --gbps 3 --seconds 15 --seed 5` ran once with each release build, with syncs held for 40 ms. Other work lies between the two, and the machine's load was about 80.

| | `32aa5db5` | `6392d4eb` |
|---|---|---|
| Late pulls, of 278 | 41 | 21 |
| Those that lost most in a request's metadata or token; in its memo | 28; 8 | 11; 7 |
| A short pull's median wait for its resolve's metadata, ms | 6.0 | 1.5 |

**Compaction** passes through the log, so all three members do it at once, and each synced after every 1,000 keys. The guard now sets 10,000, which is a setting of etcd's.
With syncs of 50 ms, 30,000 records and a compaction every 4 s, a read's median and p99 were 97 and 387 ms, then 16 and 214 with the old limit, and 8 and 114 in one run with the new.

## What went wrong on the way

- **Turns for all three after every write** took a group's calls for 24 idle nodes just over their limit of five each, since heartbeats never let a group rest. Followers now wait for ten entries, or three seconds.
- **A follower's size was then too old** for a node that checks the quota before it refuses a write. The node now asks the leader, whose size the mark goes by.

## What still waits

- A read of a partition that was written within the last sync of the log.
- Every read during a turn, while one member is away.
- Every read during each sync of a compaction.
- **A pull that leaves a note.** The first HEAD of a path by huggingface_hub 0.30 to 0.36, the first GET of one by curl or wget, and the first read of a legacy commit by its id each wait for one commit.
  Each note keeps a fixed wrong answer from coming back, and a gateway that answered first could die without it. A cookie-less GET could wait for a late memo in the HEAD's place, but one that follows no HEAD would then wait two seconds.
