# The commits of a migrated repository

## The problem

A study of 0ec98d25 found that the rate and the queue made a quarter to a third of etcd's work, once tokens were set aside. It asked for 8 commits for a small repository in place of 15,
and 11 for a migrated file in place of 19. [The mark that awaits trials](trials-after-the-switch.md) then added one.

## What was merged

`tessera-lab measure many-workers --workers 10` counted 17.3 commits for each repository with the mark, and 14.5 after the first three of these. Each removes exactly one commit from the list that `measure metadata-calls --list` prints.

| Change | Commits saved | Why it is safe |
|---|---|---|
| The first pass writes its progress with the refs. | 1 | Both had the same condition, the version of the repository's record. |
| The push dates of its first 64 files go there too. | 1, if they are copied on the spot | That condition implies that the repository is alive. |
| The mark's removal deletes the job. | 1 | If either condition fails, the two are committed one after the other, as before. |
| A repository's last strand deletes itself and its job, and wakes the repository, in one commit. | 2 for each repository with strands | Two strands that end together each see the other, and go the old way. |
| A strand stays with a worker that has free slots and no other work. It used to go back into the queue every ten seconds. | 3 or 4 each time, by reading the code. No measure reaches this. | Nobody was waiting for the turn. |

## What is left

Both targets were missed.

| A small repository | Commits |
|---|---|
| Its name under its id, its name in its owner's index, and its record with its job | 3, in three partitions |
| Taking the job; history; refs | 3 |
| The seal; the switch; the mark and the job | 3 |
| Renewals of the lease during a download of ten seconds | 3 |
| Notices that follow the lease | about 2.5 |

A repository of six checkpoints of 38 MB takes 89 commits in the simulation, or 14.8 for each file: 32 hints, 31 of the store's protocol, 22 for the repository and its jobs, and 4 for the listing of the hub.
That run has no limit on the rate, and ends before any lease is renewed.

## Fewer hints were tried

Hints are the largest part of a file's commits. An import looks hints up twice as densely as a file is sampled, and claims every chunk that it does not find, so it writes more hints than a push.
[Claiming only the file's own samples](trials/fewer-claims.patch) cut the hints of those six checkpoints from 32 to 24, and their commits from 89 to 81. But forks that were copied together then shared less:

| Stored bytes as a multiple of exact deduplication's | As it is | With fewer claims |
|---|---|---|
| Forks | 1.052, 1.027, 1.012, 1.047, 1.045 | 1.044, 1.051, 1.057, 1.091, 1.053 |
| Siblings | 1.006, 1.060, 1.006, 1.061, 1.000 | 1.080, 1.016, 1.063, 1.015, 1.031 |

That is `measure migration-dedup --size 32MB --models 3 --versions 5`, with both unoptimised builds side by side on an overloaded machine. The target is 1.05, which forks then missed in four runs of five, so it was left out.
A file of real size samples at the thinnest rate nearly throughout, where the two are the same.

Gathering many files' hints was not built. They fall evenly into 4,096 partitions, so a node's few dozen a second would almost never share a commit, and a claim is useless if it is late.
Keeping all hints in a few partitions would let them share, but changes where they are stored.

## What was not built

- **Leases that a worker's heartbeat renews.** They would save the three renewals and most of the notices. But a job would then be due when its worker leaves the list of nodes, and somebody would have to find
  a dead worker's jobs in every partition. That changes how soon work is taken over, which many fault tests time, and it saves one commit in three seconds for each running job.
- **One commit for an owner's names in a page of the listing.** A real hub does not list by owner, so a page would seldom have two.
- **History and refs in one commit.** The refs are checked against the stored history first.
- **No mark for an owner without tokens.** It would save a commit in the simulation, where nobody has one, and nothing on a real hub.
