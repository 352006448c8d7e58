# A dead cell held up the next checkpoint of a file that lay in it

**How it showed.** With one of two cells down and left out of `write_cells`, a chunk client could not push a file that resembled
one in that cell.

**Found by.** The review of 89b5310.

**Cause.** Dedup answers offered chunks that could not be read, or waited two minutes for their tables. Reading back would have
held whole files in the same way.

**Fix.** A cell that does not answer a one-byte read in 8 s counts as silent for 30 s, if another takes writes
(`store/src/unresponsive_cells.rs`). Its chunks are not offered or reused, and whatever is waiting to read them back stores them anew. A
shard that names them is refused at once if the cell is left out of `write_cells`, and otherwise [after a minute](dead_cell_holds_shard.md). Either way its
client gets a new epoch, and sends them next time.

**Test.** `what_lies_in_a_silent_cell_is_stored_anew_without_a_long_wait` and
`a_silent_cells_chunks_are_not_offered_and_a_shard_that_names_them_is_told_so`.

**Cost.** With several cells, each dedup answer and each step of a search makes one small read of each cell that it meets. While a
cell is silent, or is taken for it, its chunks are stored twice, and an upload may wait 10 s in every 40. Time was not measured.
