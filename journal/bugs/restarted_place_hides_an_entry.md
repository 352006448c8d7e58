# A place that had lost its last writes hid an entry of the logs

**Found by** a reading of [the places' limits](../places.md).

**How it showed.** An entry lay on three places of five. One restarted without it, and a read that heard this one and the two others first found nothing, until the worker had compared them.

**Fix.** For 30 s after a restart, a place says so in its answers. A read that needs such an answer waits up to 250 ms for the other places (`places/src/quorum.rs`). The quorums are as before, so no model changed.

**Not chosen.** Not to believe it until it has been compared would stop every node after a power cut, when no place has been.

**Test.** `a_place_that_has_restarted_without_its_last_write_hides_no_entry`.

**Cost.** While three places have just restarted or hang, and one of them hangs, each read of the logs takes 250 ms longer.

**Left.** The entry is still missed if both its other places are away or later than that.
