# One slow connection, or a busy gateway, held up every pull of an uncopied file

**Found by.** The main job on 500 machines, where [41 such pulls were given up](../where-the-time-goes.md#the-transfers-that-failed) after 10 s, most of them for a few files.

**How it showed.** We did not trace those runs. Reading gave two causes, and a made-up hub reproduced each.

**Cause.** A file's pulls share one reading, which hashes in order.

1. If one part's connection stalled, nothing happened for 30 s. If it trickled, nothing ever did.
2. A batch that only the import wanted was hashed on the threads that give way. A pull that joined then waited behind all of a busy node's background work.

**Fix.** Once a user waits, a part that has moved nothing for 2 s, or an eighth of what the last part did, is also fetched on a spare connection (`reading/src/spare.rs`). The first connection stays until it is overtaken. A pull that finds a batch waiting has it hashed again at its own priority (`Pump::hash`).

**What failed.** At first each part began with the same 2 s. A hub that sent a MiB every 3 s then got a spare for every part, and sent 13% more. Useless spares now double the reading's patience, up to 16 s. To replace the connection, and not race it, would never end on a hub that takes longer to answer.

**Test.** `one_stalled_or_slow_connection_does_not_hold_up_the_pulls_of_its_file` and `a_pull_does_not_wait_for_hashing_that_gives_way_on_a_busy_node` in `crates/reading/tests/readings.rs`. Both failed before the fix.

**Cost.** Up to one more connection for each part, and 4 MiB hashed twice. It has not run on many machines, so we do not know that it ends those failures.
