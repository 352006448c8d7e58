# Every waiting process helped a slow creator of a store

**Found by** `tessera-lab measure fleet` with 650 nodes and 650 disk servers, and then by reading.

**How it showed.** No node was ready after 135 s. etcd refused requests as too many, and lost its leaders.

**Cause.** Each process waited 8 to 16 s for the store's creator, and then stamped all partitions itself. That made the creation slower still. The machine was overloaded too, so this may not have been the only cause.

**Fix.** A process first rewrites the store's origin on a condition, and only the winner helps.

**Test.** `few_of_the_nodes_that_start_together_help_a_slow_creator`, in `crates/metadata/tests/handle.rs`.
