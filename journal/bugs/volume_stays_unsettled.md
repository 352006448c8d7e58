# A volume's repair does not end in one simulated schedule (open)

**Found by.** The simulation's story on own disks, on 3bf09ecb. Its search for a planted bug came to seed 2009, which fails without that bug too.

**How it showed.** A sealed volume kept its three first holders, all recorded as complete, and an incomplete fourth. One disk had rotted, another had been put back to an older state, and two were then drained, the rotted one among them.
It is a breach of progress. No loss was reported, but the story may have ended before its last checks.

**Cause.** Not traced. It may be the product's fault or the story's. One candidate is a known limit: an object that is needed, and that no disk can send, holds a drain up.

**Fix.** None. The story was taken out of the tree, so no simulation covers own disks until this is traced. Torture, the recorder and the schedules in the disks' own crates still do.

**Test.** Apply [the patch](../trials/simulation-on-own-disks.patch), and run `cargo run -p lab-cli -- simulate --story disks --replay 2009`.
