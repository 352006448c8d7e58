# A large commit that is broken off in its last moment leaves some of its files

**Closed.** A commit that carries over 62 purged inline files is refused before it makes any root, so no broken-off commit makes a path readable. New files that
it leaves are in no tree, and take their room once, as an upload that is never committed does. The tests are `a_commit_is_refused_if_its_purged_files_could_not_come_back_at_once` and
`a_large_commit_whose_gateway_dies_shows_nothing_and_takes_its_room_once`. The rest of this page is from while it was open.

**How it showed.** A commit had 100 new inline files, and its gateway was killed after 62 had got their roots. Those took room in the quota, and any that had been purged were back.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A transaction has room for 62 roots, so a larger commit [makes them first](lost_race_fills_the_quota.md), while nothing can refuse it. It could still lose its gateway or its
client, stall until someone breaks its claim, or lose a file to a purge that has [waited its turn](claims_starve_a_purge.md). It then gets no answer, or a 503 that says what happened, and never a refusal. The same commit, sent again, takes no more room.

**Fix, in part.** Purged files wait for the transaction that moves the branch, if there are at most 62 of them (`catalog/src/commit_priority.rs`). And a commit that has made a root goes on
when its client hangs up, for as long as it holds its claim (`gateway/src/api/detached_commit.rs`). `claim.pml` is unchanged: it has no tombstones, and never stops a commit that holds a claim.

**What remains.** If the gateway dies or the commit is overtaken, new files keep their room, and so do purged ones if there are over 62. We tried making all the roots in the transaction that
moves the branch, and undid it: 200 tiny files fitted, but 300 took 603 operations of the 500 that are allowed, and an honest commit got a 400. These other ways out were weighed, and none was written:

- To take the roots away again. Once a purged file is back, a client that sends it is told that the branch has it, and commits nothing. So no record shows who relies on it, and to purge it again
  would lose an acknowledged file. A new file could go if the index of paths lacks it, but a node of version 0.1 keeps no index.
- To leave them out of the quota. Whoever can have a commit overtaken could then store without limit.
- To make the roots after the branch has moved. Every reader of a root, and the collector of every earlier release, would have to know of a second table.

**Cost.** Such a commit reads its files' tombstones once more. It can land after its client has hung up, though before any other commit to its branch. Not measured.
