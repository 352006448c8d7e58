# A second cell that held writes failed uploads by S3

**Found by.** A test of the promises, with real boto3. Our wait for second copies had caused it.

**How it showed.** While one of two cells held writes and answered reads, as a full Ceph does, every upload of 40 MiB got a 409.

**Cause.** A pack waited up to a minute for its second copy, and S3's requests are given up after 19 s without headway. Each pack waited anew.

**Fix.** That wait counts as headway, since it ends in success. And a node remembers a write that was given up after 8 s in which the cell took no other. Until it takes one, a copy is sent only after a probe of 64 KiB has landed within 4 s.

**Test.** `only_the_first_upload_waits_long_for_a_cell_that_holds_writes`.

**Rejected.** To give the first copies up as soon as a probe hangs. It may be queued behind them, on a link that is only slow.

**What is left.** A node's first uploads still wait up to a minute, and so does a single PUT that is held while others pass. Headway does not lengthen Gitea's requests, so those get a 409.
