# A restore brought back a block that had been lifted

**Found by.** A fault run on own disks.

**How it showed.** A gateway without the disks' second key lifted a block, and said that it could not remove the entry. To repeat the command did not help, and a restore blocked the file again.

**Cause.** A lifting removed the block's entries, which only the second key may.

**Fix.** From format level six on, an entry that cannot be removed is ended by another, which is named for it. A later block has entries of other names, so no clock orders them.

**Test.** `a_block_stays_lifted_although_its_entry_could_not_be_removed`.

**Cost.** The first key can now keep a restore from repeating a block. It could always lift one in the running store.
