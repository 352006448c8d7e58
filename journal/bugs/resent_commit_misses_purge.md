# A commit that landed after a purge was acknowledged without its file (partly open)

**How it showed.** Before the switch, a commit was slow on its way to the legacy hub. One of its files was purged, and then another commit landed. The first was sent again and got a 200,
but its file read 404. After the switch the same order brings an inline file back, and refuses a large one.

**Found by.** A tester of the core.

**Cause.** A commit looked for tombstones once, however long it then waited for its turn, and however often it was sent.

**Fix.** It looks before each attempt, after that has been given its parent (`hub/src/forwarded/writes.rs`). So no commit can stand between a purge and a commit that has missed it.

**What remains.** A purge may still come while the attempt that lands is on its way. It then counts as later than the commit, and takes its file, although a reader may see the old head after that purge.
The legacy hub knows nothing of tombstones, so it cannot refuse that attempt. Nor can the gateway tell afterwards which came first, so to bring the file back could undo a later purge.
The order "commit, then purge" explains every answer but that reader's, whose read began after the purge had been acknowledged.

**Tried, and undone.** Both tries had the gateway look for new tombstones once its commit had landed. Both failed `a_commit_that_has_landed_does_not_bring_its_file_back_a_second_time`,
in which the commit lands first, and which the gateway cannot tell from this case.

- *Bring the file back.* The script then holds, but a purge that truly came after the commit is undone. A leaked secret would be served again.
- *Answer with a 503.* Nothing false is acknowledged, but the commit stands without its file all the same. A commit that truly came first gets that 503 too, with no fault anywhere,
  and a client that sends it again undoes the purge.

**Not tried.** Every purge could wait for commits on their way, [as that of a twin does](purge_misses_twin_by_deletion.md). That wait must end, since a gateway may be dead, so it would only narrow the gap,
and the script, which holds its commit until the purge has ended, would still fail. To close it, the purge would have to record where every branch stood, from a hub whose reads may be stale.

A commit also used to miss a purge that came [while it was held](held_commit_misses_purge.md).

**Test.** `a_commit_that_is_sent_again_heeds_a_purge_that_has_come_meanwhile`. `known-issues/lost/purge_passes_commit_on_its_way.py` shows what remains, and is expected to fail.

**Cost.** Each attempt reads its files' tombstones, and the notes of the purged ones, while its branch has to stand still. Not measured.

**Closed.** [A purge now waits for the switch](../purge-after-the-switch.md), and that script has gone.
