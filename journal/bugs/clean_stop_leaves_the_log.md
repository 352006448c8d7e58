# A node with a legacy store never closed its database

**How it showed.** After SIGTERM, an embedded store still had `metadata.sqlite-wal`, with 4 MB of commits. The next start read them, but one flipped bit there would have stopped the node as having lost commits.

**Found by.** The fixture of 0.4, whose archive was four times as large as that of 0.3.

**Cause.** The shared ledger of the migration's rates held the node's `Admin`, which owns those rates. That cycle kept the engine alive until the process ended.

**Fix.** The ledger holds only the list of members.

**Test.** `a_node_that_stops_in_order_leaves_no_commit_in_its_log`.

**A second cycle.** A node with embedded metadata and a key for disks has another: the engine owns its witness, which owns the cell on the disks, which reads the engine.
So a node that stops now empties the log itself, whatever still holds the database open. The same test shows it.

**Cost.** None.
