# A disk whose folder for the logs was rotten still counted as a place

**Found by** a test of own disks, which flipped a bit in that folder's inode.

**How it showed.** `disks list` said that the logs were on five disks, and they never moved. After two more machines were lost, no node could start.

**Cause.** The keeper asked only whether a place's disk had proved its age, and never its shelf.

**Fix.** It asks the shelf too, of places and of newcomers (`ownership/src/disks/keeper.rs`). One that fails is away, and is dropped after 30 s. A shelf that is only slow or full still counts, since it may be reading its index.

**Test.** `a_place_whose_shelf_fails_is_replaced_although_its_disk_answers`.

**Cost.** One more call to each place in each round of the keeper.
