# Downloads were steered to a gateway that had lost one cell or one etcd group

**How it showed.** A gateway that reached everything redirected downloads to one that did not, where they hung. A retry went the same way.

**Found by.** The review of 89b5310.

**Cause.** A gateway answered probes if any one cell and any one partition answered it.

**Fix.** It needs every cell and every group (`tessera/src/node/availability.rs`). That alone would end all steering for as long as one cell
is down, and leave front gateways to serve everything. So heartbeats say what each gateway lacks, and what all the others lack too is excused.

**Test.** `nobody_is_steered_to_a_gateway_that_lacks_a_cell_which_others_reach` and `nobody_is_steered_to_a_gateway_that_lacks_an_etcd_group` in
`lab/scenarios/tests/steering/targets.rs`.

**Cost.** A field at the end of the heartbeat. Each gateway that steers reads every group once a second, where it read three partitions. When a
cell or a group fails for everyone, steering pauses until the next heartbeats have been read. Those are kept in the first group, so it stops while
that is down. Not measured.
