# A volume's repair does not end in one simulated schedule (open)

**Found by.** The simulation's story on own disks, on 3bf09ecb. Its search for a planted bug came to seed 2009, which fails without that bug too.

**How it showed.** A sealed volume kept its three first holders, all recorded as complete, and an incomplete fourth. One disk had rotted, another had been put back to an older state, and two were then drained, the rotted one among them.
It is a breach of progress. No loss was reported, but the story may have ended before its last checks.

**Cause.** It is the product's, and was read from the schedule's trace. A collection wrote a temporary object under `marks/`, and deleted it while one holder was down. The copy that this holder kept could not be read, and its disk was the one that had rotted.
The drain then found a name that one disk lists and none can send. `need_of` in `repair/src/needs.rs` calls every name that is no pack's live, so the spare never counts as complete. No pack was involved.

**Fix.** Not made or tried yet. `need_of` should give `Need::None` for names under `TEMPORARY`. `volume.pml` lets a repair skip what no pack record, intent or trash entry names, and a collection already stops if it has lost a spill. Check first what the scrub does with such a name.
Until then the story is out of the tree, so no simulation covers own disks. Torture, the recorder and the schedules in the disks' own crates still do.

**Test.** Apply [the patch](../trials/simulation-on-own-disks.patch), and run `cargo run -p lab-cli -- simulate --story disks --replay 2009`.
