# `cell add` did not notice a node with the wrong key for the disks

**Found by** a reading of [the journal](../own-disks-holes.md).

**How it showed.** The disks were added, and that node then failed every download of a pack on them.

**Fix.** A heartbeat has 32 bits of a hash under the key, and `cell add` names each node whose differ from its own. A node of 0.4 has none, and passes as before.

**Test.** `disks_are_not_added_while_a_node_lacks_their_key`.
