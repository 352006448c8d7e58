# Every shard waited two minutes for a dead cell

**How it showed.** A shard named chunks in a cell that was down and still in `write_cells`. It waited for 120 s, and so did each later one. A client that
hangs up after two minutes was never given the new epoch that makes it send those chunks.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Such a cell may only be restarting, and a refusal makes the client start again. So each shard waited with all of the store's patience.

**Fix.** The wait is the cell's, and not the shard's. A node notes since when a cell has been silent, and refuses these shards once it has found it so for a minute
(`store/src/unresponsive_cells.rs`). The first is answered within 90 s, and later ones at once.

**Test.** `a_shard_outwaits_a_restart_of_a_cell_that_takes_writes_but_not_its_death`.

**Cost.** A shard that meets an outage of between about 70 and 120 s used to succeed. It is now refused, and its client's next run sends the chunks to another cell.
A store with one cell waits as before.
