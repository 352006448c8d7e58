# Serving git

## The problem

Many of the clients that will never be updated are `git clone` and `git push`, and they ended at a repository's switch. An acceptance script drives real git and git-lfs before, across and after a switch, with the hub off, and on a repository that was made in Tessera. 16 of its 68 checks held.

## Where the protocol runs

| Option | Verdict |
|---|---|
| Run `git` on a cache of bare repositories | No. Each cold gateway would rebuild a whole history, even for `--depth 1`, and every purge would have to reach every cache. It would spare only the protocol. |
| Keep a mirror on the old hub | No. Written behind, it breaks *fresh*, and a push to it makes a second authority. |
| Serve it from [the table of objects](git-objects.md) | Chosen. Only refs change, so any gateway answers any request. Gitoxide has packet lines, objects and the decoding of packs, but no server and no deltas. |

## Real ids for the API's commits

A commit's id now depends on its parent, so a retry cannot know it. The proposal's random id became a receipt, which the same transaction stores.

The git object holds that random id as a `nonce` header. Without it, a repository that is deleted and made again within a second has the same first commit, and several rules take a head to mean one incarnation.

The parent's commit and root tree would be two more trips in a row on any gateway but the last writer's. So a record for each branch carries the last commit's small trees, and comes in the call that reads the ref. A record with only their ids was weighed: a gateway that serves pulls already has the catalog's nodes, so that read would not hide behind theirs. The simulation's count of a push's calls did not change.

What a one-file commit costs, on a store in memory (`a_commit_costs_what_it_changes`):

| Files in its folder | Bytes written | Calls that read, on a node that has never seen the folder | On one that has seen an earlier version |
|---|---|---|---|
| 1,000 | 11,662 | 6 | 5 |
| 100,000 | 14,108 | 14 | 8 |

That test allowed 10,000 bytes before, and twice the reads for the larger folder. Its limits were raised to 15,000, and to three times for a node's first commit. A git tree is flat, so its hash needs all of it: 6 MB here. At first every change by another node made a gateway read all of that again, and now the pieces are kept in memory.

**`.gitattributes`.** Patterns by extension, as the Hugging Face Hub begins with, would need a search for the inline files that they match. A file in each folder would clutter every clone. So each file that the user's rules get wrong has one exact rule at the top, up to 256 KiB, since git tries every rule on every file. That lost rules in silence, and [they are now widened](git-attributes.md).

## Fetching

A walk through history is one call after another. Walking the catalog's heights would not help, since the objects must still be read. So after 16 calls each one also brings 1,000 records of a scan. A short fetch pays nothing for that, and a clone soon has the whole table.

Each commit's trees are compared with its parents', oldest first. Newest first is wrong: if a commit reverts to an older tree, that tree is marked as sent when only its difference has been.

Deltas are against a path's last version, with a table of 32-byte blocks. The history here has 200 files of 40 lines in 10 folders, and each commit changes one line. Git served it from a repository after `repack -adf`, and the figures are the bytes of the packs that `GIT_TRACE_PACKFILE` recorded:

| | 20 commits: git | Tessera | 10,000 commits: git | Tessera |
|---|---|---|---|---|
| Clone | 197,756 | 197,667 | 3,410,969 | 3,276,650 |
| `--depth 1` | 191,977 | 192,286 | 191,962 | 192,218 |
| Fetch of the last 10 | 14,263 | 3,183 | 15,212 | 3,233 |

[The times](git-speed.md) have a page of their own.

## Pushing

`models/git_push.pml` has two pushes, a commit and a purge. It shows that it is not enough to check the files of new commits (`BUG_STORED_COMMIT_TRUSTED`): a push that loses to a purge has stored its commits, so its repeat finds nothing new, and would give the branch a file without a root. Checking every commit in the pack fails the other way, since a clone that knows none of the present refs sends its whole history, with files that were pruned long ago. So the files that came in the pack for new commits are checked, and so are those that the ref's head gains.

A purged inline file is refused, although the API brings one back. Every older clone has it, and would do so unasked.

A merge's order is worked out as `git log` does it, until one commit is left that none of those listed can be an ancestor of. Heights show that. Stopping at the first moment with one commit left is wrong where dates are.

A forced push marks its whole repository as rewritten, so that no partial download is resumed on a branch's URL. A mark on the new head would miss a push that returns to an older commit.

## Exporting

A reverse switch would reopen "switched for good", which the takeover relies on everywhere. `tessera export` is only a client: it streams large files by Git LFS, relays one pack unread, and compares the refs. `verify` leaves out a ref of the hub's that stands at a commit which our ref of the same name leads to. Otherwise it would keep each export on a `legacy-` branch.

## Wrong guesses

- That commits without git's ids were a corner that could be refused. Every commit that 0.3 made is one, and so is every commit during a rolling upgrade, and each would keep git from its branch for good. Twins became part of the first version.
- That the marks of git's use could go with the obstacle `git`. A switch also needs them to look for refs that only git lists, and a sealed read to know that `main` may have gone back.
- That to delete a ref which is not there is an error. Git's own server says `ok`, and the recorder's pushes, which delete at random, found the difference.
- That a writer's fetch shows their token. Git sends it only after a 401, so in a public repository everybody is a stranger.

## Where it stands

All 68 checks hold, and the one for `export` does too, on one node and on two gateways with etcd and Ceph.
Three of them had never passed anywhere: the refusal of a push without its large file, the checkout of large files without attributes, and the clone of a pruned history. We read them again, and they ask for nothing that the design does not promise.
The last was right where we were wrong: it expects a 404 for a pruned file, and [we gave a 410](exact-removals.md#a-pruned-file).

We hoped that git's objects would let us delete 1,200 lines of the takeover. They did not. What infers ancestry, repairs merges and lists trees is all still needed by a hub without git, and the main job's hub is one.
A search for unused and repeated code found a few dozen lines. Only dropping such hubs would come near that number.
