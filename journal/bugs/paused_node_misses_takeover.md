# A node that had once been paused missed a takeover

**How it showed.** A node with eight cells was paused for twenty seconds. Long afterwards it went on acknowledging writes after a
restore had ended.

**Found by.** The review of 89b5310.

**Cause.** Each cell's timer ran from its last question. The pause made all fall due together, and from then on the node asked
nothing for sixteen seconds at a time.

**Fix.** Each cell keeps its place in the round. A cell that does not answer left a gap in the same way, so the node asks all
cells whenever none has confirmed it for two and a half seconds.

**Test.** `a_node_that_was_once_paused_sees_a_takeover_at_any_moment_of_its_round`, and
`a_node_sees_a_takeover_in_time_although_only_one_cell_of_eight_tells_of_it`.

**Cost.** Each turn of a cell that is down or slow costs one more small read in every cell. That was not measured.
