# Believing etcd only with proof

Version 0.1 assumed that whatever answered at a group's addresses was that group, with everything that it had ever
acknowledged. A review showed four ways for that to be false, each with a script that lost a file or read a stale one.

| What happened | What 0.1 did |
|---|---|
| All three members of one group came back from old disks. | It reported "healthy" and served old versions. The next collection deleted files of the other group. |
| One bit flipped in the key of a root, in one member. | The three answers differed, so it read through the log, where the damaged member answered alone: a 404, and then a deletion. |
| An operator added a fourth member, and one node listed it. | The first three agreed before they had applied what the fourth had acknowledged, so a unanimous read was stale. |
| One member returned from an image taken before its first start. | The image held the mark that founds a group, so the member voted at once, and an acknowledged commit was lost. |

**Why our checks missed them.** Every fault that we injected was one that Raft is built for, or the one bad disk that the guard
was built for. The model of reads had exactly three members, all honest. And we had reasoned about the log as though it gave
the answer, when it only fixes the moment at which one member reads its own database.

## What every answer now carries

Each request ends with one small range read of the group's own keys: its progress, its roster, and two more. So an answer can be
judged by itself, and a resolve is still one round trip. Progress is etcd's count of the versions of a key that every batch of commits
already put. We did not use the revision, because etcd 3.4.23 can lose one in a crash, and a false alarm here stops a group.

## A group that goes back

| Where to keep the evidence | Verdict |
|---|---|
| In the other groups | A store with one group has none, and all groups may be restored together. |
| In a cell, before each commit is acknowledged | It is the only complete answer, and adds an S3 PUT to every commit. Not built. |
| In a cell, by every node, on a timer | The writes grow with the number of nodes, and so does the work of whoever reads them all. |
| **In each node's memory, and in a cell by whichever node claims the next checkpoint** | Chosen. |

A node makes every request through the log conditional on the most progress that it has seen, so a group that is behind applies nothing. The failing branch of that
same request writes a mark that stops the group for every node. Without the mark, nodes that had not seen the lost writes would
go on writing, and the count would pass the old one. The mark is on the wrong disks, so it goes away with them, and putting the right disks back
needs no command. A checkpoint also has a random token, which is stored in the group first. That catches a copy which has made as many writes of its own.

Our first design waited half a second before each checkpoint. A node that was killed just after a short burst of writes would then have left no evidence at all.
Now the first write after a quiet time is witnessed at once, and the delay applies only between checkpoints.

What remains is a rollback that loses only the writes since the last checkpoint, about a second at most, when every node that saw
them has stopped too. [We narrowed that later.](last-second.md) And a flipped bit in the count itself, on the one member that answers a commit, could stop a sound group.
That costs an outage and a takeover, and no data.

## A damaged member

| Option | Verdict |
|---|---|
| Give an error whenever three answers differ | They differ all the time, because members lag. |
| Take the answer of two members at one revision | Wrong. A member that has once misjudged a condition counts revisions differently, and the other two then agree on an older state. This is a planted bug in `models/confirm.pml`. |
| Send the read through the log twice, by two members | It doubles the log's work, and a record that changes often may never agree. |
| **Read through the log, and have a second member confirm it at that revision** | Chosen. Freshness comes from the log alone, and the revision serves only to find the same state twice. |

The confirmation is free if another member has already answered at that revision. Otherwise it is one more round trip, which touches no disk, and only reads that
were not unanimous pay it. While a member is down, that is every read.

At first the verdict on a commit's conditions still came from one member, since a writer has nearly always just read the same keys, which exposes a damaged one.
But damage can come between the read and the write. So [a second member now confirms that too](bugs/damaged_member_judges_a_write.md), for one more round trip.

The guard now compares hashes of the databases after every start, once the member has caught up. etcd's own check is
skipped whenever the others have compacted, and [has since been turned off](bugs/healthy_member_is_wiped.md). Our first version skipped it too in an idle group, because etcd refuses to hash the very revision that it has
compacted to. We have not timed the hash on a full group, where each member applies no writes while it computes one.

## A fourth member

Asking etcd for its list of members with every read would double the requests, and asking on a timer would rest a promise on a clock. So we turned the question
round: an answer counts only if its member is on a roster that is kept in the group and read with that answer. A fourth member can then acknowledge nothing, whether or not
anyone has noticed it. We first planned to list members by name, which never changes, but etcd lets two members share one. With ids, the roster must follow
each replacement, in the two steps that `models/roster.pml` checks.

## The mark that founds a group

Nothing on a disk can prove that the disk is not old, so the proof has to come from the other two. One other mark is not enough: the third member may have run with
us while the second never started (`models/founding.pml`). The price is that a group cannot be founded until all three guards run.

## Do unanimous reads earn their place?

We kept them in 0.1 on [weak evidence](engines.md#what-a-read-costs), against the alternative of one request through the log. That alternative is no longer on offer:
a read that survives a damaged member needs two members in any case. So the choice is now between three requests in one round trip with no sync, and
one request through the log followed by a second round trip. That favours unanimous reads more than before. Against them, the roster exists only for their
sake, and so does the reliance on a restarted member's catching up before it answers. The two have still not been compared on separate machines.
