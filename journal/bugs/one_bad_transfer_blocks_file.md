# One bad transfer blocked every range of a sound file

**How it showed.** One bit flipped on the way from the legacy hub. From then on every range of that file was refused, so `tessera pull` and
hf_xet could not get it.

**Found by.** The review of 89b5310.

**Cause.** Only a whole download removed the mark of a failed hash, and those clients never make one.

**Fix.** A range of a marked file starts [a check](library_whole_download_unverified.md), whatever the file's size, and a check that passes
removes the mark. A failed one is believed for four times as long as it took.

**Test.** `one_bad_transfer_does_not_block_the_ranges_of_a_sound_file` in `lab/scenarios/tests/migration/ranges.rs`.

**Cost.** While clients ask for a file that really is damaged, each gateway spends up to a fifth of the time reading it again. Not measured.
