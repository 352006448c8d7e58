# A burst through several gateways got one copy

**Found by.** A test of the promises, with real processes.

**How it showed.** Eight gateways shared 3 MB/s to the second cell. All 32 uploads were acknowledged with one copy, and the loss of the first cell lost them.

**Cause.** [The wait](burst_of_uploads_gets_one_copy.md) allowed for one node's backlog, and a node cannot see the others'.

**Fix.** In the last seconds of its wait, a copy of over 256 KiB sends 64 KiB to the same cell. If that lands, the copy gets twice the time that this rate suggests, up to a minute. The probe does not count as progress, so a PUT that is stuck in a quick cell is given up as before.

**Test.** `a_file_has_both_copies_while_other_nodes_take_most_of_the_link`.

**Rejected.** To wait a minute always would fail every request of S3 while a cell holds writes. To give up as soon as a probe hangs would end that for large ones too, but a probe can wait in this node's queue, behind the very packs that it measures.

**Cost.** A stray of 64 KiB for each copy that comes near its limit.

**What is left.** A pack that needs over a minute, or a share of under about 12 kB/s, still gets one copy.
