# After a count that a fault has held up, freed room is refused (open)

**How it showed.** In the recorder's act `load` (cluster, seed 7160, on 57fd7438), two uploads got a 403 for the quota, 0.5 and 13 s after purges had emptied the account.

**Found by.** The recorder.

**Cause.** After a count, a gateway rests for ten times as long as that took, and refuses on its old estimate meanwhile (`store/src/quota/count.rs`). Faults had made a small account's count take 5 s.

**Fix.** None has been tried. The rest could go by the number of roots counted, or a refusal during it could be a 503.

**Test.** `a_purge_frees_room_at_once_although_the_last_count_was_held_up`, which is expected to fail.

**Cost.** None.
