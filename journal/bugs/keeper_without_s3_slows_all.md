# A keeper that had lost S3 slowed every gateway

**How it showed.** One gateway was cut off from the object store. Through a sound one, files of 34 MB had not come after 30 s.

**Found by.** The review of 89b5310.

**Cause.** A keeper sends its headers before it fetches. Silence after them was put down to the store, so every fetch waited 2 s for it anew.

**Fix.** The asker's own fetch decides (`peers/src/members.rs`). If that takes under a second, the keeper was at fault, and is passed over for
30 s. This needs no word from the keeper, so it also covers one that has lost only one cell and is still ready. Dropping unready gateways from
the list would have missed that, and would have thrown all their caches away in an outage of the whole store.

**Test.** `a_keeper_that_sends_only_headers_is_waited_for_once` in `peers/tests/sharing.rs`.

**Cost.** While the cut lasts, the readers of that keeper's share wait 2 s about every half minute. A stall of the store that ends just after the
asker has given up costs a sound keeper its share for 30 s. Not measured.
