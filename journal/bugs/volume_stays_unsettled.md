# A rotten leftover of a collection held a repair up for ever

**Found by.** The simulation's story on own disks, on 3bf09ecb. Its search for a planted bug came to seed 2009, which failed without that bug too.

**How it showed.** A sealed volume kept its three first holders and an incomplete fourth, so a drain never ended. Nothing was lost. The scrub also reported an object without a sound copy, which `check` could not name.

**Cause.** A collection wrote a temporary object under `marks/`, and deleted it while one holder was down. The copy that this holder kept then rotted.
The drain found a name that one disk lists and none can send. `need_of` called every name that is no pack's live, so the spare never counted as complete.

**Fix.** Nothing needs a temporary object: a collection that has lost its marks stops. A repair still copies those that it can, so a drain stops no collection.

**Test.** `a_rotten_leftover_of_a_collection_raises_no_alarm_and_holds_up_no_drain` in `crates/repair/tests`.
