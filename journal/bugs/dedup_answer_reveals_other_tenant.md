# A dedup answer showed whether another tenant held some bytes

**How it showed.** Mallory uploaded two halves of a guess, and asked about the chunks of her second. They had hints only if nobody
else held the guess.

**Found by.** The review of 89b5310.

**Cause.** A chunk got no hint if it lay in a pack of which an earlier file of the repository used any part. Which pack a chunk
lies in depends on other tenants.

**Fix.** A chunk is inherited only if its hash is among those of the repository's own files with which the write began, near the
same offset (`store/src/write/inherited_chunks.rs`). Neither packs nor the course of the search have a say.

**Test.** `which_of_its_own_chunks_are_offered_does_not_show_what_a_stranger_holds`.

**Cost.** A file writes a few more hints if it shares chunks only with an older file of its repository, or has shifted by over 128
MiB. This was not measured.
