# A deletion between two pages hid or repeated repositories

**How it showed.** A loop that deleted what it had listed missed the rest of a hub that lists its newest first, and was shown some twice by
the laboratory's hub.

**Found by.** The review of 89b5310.

**Cause.** A cursor named only the last repository shown. If that was gone, its place in the hub's page was guessed from its date.

**Fix.** A cursor now holds short hashes of the sixteen repositories on each side of its place, and goes on from the nearest that is left
(`bookmark.rs`). If all are gone and they reached one end of the hub's list, it goes on from that end. Otherwise the cursor is refused.
Nothing is assumed of the hub's order, except that a deletion does not change it.

**Test.** `deleting_what_was_listed_neither_hides_nor_repeats_the_rest`, in `lab/scenarios/tests/migration/listings.rs`.

**Cost.** A cursor grows by about 260 characters, at its end, so earlier releases still read it. One of theirs is refused if its repository
is gone. A hub that pages by offset [needed more](offset_pages_hide_repositories.md).
