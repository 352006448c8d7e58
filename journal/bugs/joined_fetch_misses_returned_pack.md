# A pack that had just been stored again was called gone

**How it showed.** In the simulation (`files-at-switch`, seed 130002416), a purged file was collected and uploaded again. That upload was
refused: "this upload names chunks that are not here".

**Found by.** The simulation.

**Cause.** It joined an older reader's fetch of the same chunks. That fetch had found no record of the pack, and the answer was slow to
arrive.

**Fix.** A fetch that finds its pack gone lets nobody else join, and then looks once more (`store/src/read/fetch.rs`).

**Test.** `a_pack_that_is_stored_again_is_not_gone_for_a_reader_who_joins_an_older_fetch`.

**Cost.** A read of a swept chunk fails one GET and one record's read later.
