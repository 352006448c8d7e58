# `check` missed a damaged entry of a log

**How it showed.** The only copy of a logged revocation was overwritten with zeros. `check --read-data` exited with 0.

**Found by.** Reading, and then a script.

**Cause.** A check read files, and nothing under `markers/`.

**Fix.** `check` and the scrub read every copy of each entry, and replace a damaged copy from a sound one. `check` fails on an entry that has none, and the scrub logs an error (`objects/src/log_copies.rs`).

**What remains.** Entries of revocations, blocks and retirements have no checksum, since their names say what matters. Their notes need only be text, so a flipped bit in one can pass.

**Test.** `a_check_mends_a_damaged_entry_and_fails_if_it_cannot` in `lab/scenarios/tests/ownership/removals.rs`.

**Cost.** One GET for each copy of each entry, in each check and each round of the scrub.

**Later.** The notes of blocks and of the operator's revocations had no checksum, so a flipped bit changed a reason or a user's name unseen. Each now ends with a line of 16 hex digits of its hash.
Older notes have no second line, and pass as before. A restore by an earlier release shows that line as part of the note. The test is `a_check_finds_any_flipped_bit_in_the_note_of_a_block_or_a_revocation`.
