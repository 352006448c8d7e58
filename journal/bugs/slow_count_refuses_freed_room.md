# After a count that a fault had held up, freed room was refused

**How it showed.** In the recorder's act `load` (cluster, seed 7160, on 57fd7438), two uploads got a 403 for the quota, 0.5 and 13 s after purges had emptied the account.

**Found by.** The recorder.

**Cause.** After a count, a gateway rested for ten times as long as that took, and refused on its old estimate meanwhile (`store/src/quota/count.rs`). Faults had made a small account's count take 5 s.
It also refused on that estimate if the count failed, or took over ten seconds.

**Fix.** A rest lasts at most a second, and a millisecond for each root that was read. An upload waits out a rest of up to five seconds, so an account of up to 4,000 files is never refused on an old count.
An upload whose count fails or is slow waits for it as for any engine, and gets a 503 after two minutes. A larger account can still be refused during a rest, [as documented](../../docs/operate/users.md#quotas).

**Test.** `a_purge_frees_room_at_once_although_the_last_count_was_held_up` and `an_upload_whose_count_fails_waits_for_another_and_is_not_refused_freed_room` in `crates/store/tests/store/quotas.rs`.
`bytes_whose_report_keeps_losing_to_others_are_not_forgotten` now expects that 503 and not a 403, while no count can be recorded. Forgotten bytes would still let its file in.

**Cost.** An account that is truly over its quota waits for the whole count before it is told so, where it waited ten seconds at most. A slow engine is asked for counts more often. Not measured.
