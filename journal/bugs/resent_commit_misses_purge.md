# A commit that landed after a purge was acknowledged without its file (partly open)

**How it showed.** Before the switch, a commit was slow on its way to the legacy hub. One of its files was purged, and then another commit landed. The first was sent again and got a 200,
but its file read 404. After the switch the same order brings an inline file back, and refuses a large one.

**Found by.** A tester of the core.

**Cause.** A commit looked for tombstones once, however long it then waited for its turn, and however often it was sent.

**Fix.** It looks before each attempt, after that has been given its parent (`hub/src/forwarded/writes.rs`). So no commit can stand between a purge and a commit that has missed it.

**What remains.** A purge may still come while the attempt that lands is on its way. It then counts as later than the commit, and takes its file, although a reader may see the old head after that purge.
The legacy hub knows nothing of tombstones, so it cannot refuse that attempt. Nor can the gateway tell afterwards which came first, so to bring the file back could undo a later purge.
Purges could wait for every commit that is on its way, at the price of a record for each. That has not been tried.

**Test.** `a_commit_that_is_sent_again_heeds_a_purge_that_has_come_meanwhile`. `known-issues/lost/purge_passes_commit_on_its_way.py` shows what remains, and is expected to fail.

**Cost.** Each attempt reads its files' tombstones, and notes the purged ones anew, while its branch has to stand still. Not measured.
