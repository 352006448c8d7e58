# One damaged record of a volume stopped all repair

**Found by.** A reading of the code.

**How it showed.** In a test, no volume was repaired or scrubbed, and the list said only that no worker was watching.

**Cause.** A scan fails for one record that it cannot decode.

**Fix.** The worker then reads that partition's records singly. The damaged ones count as short, and are named after `HELD UP`. They may name any disk, so no drain ends and no disk is called compared meanwhile.

**Test.** `a_damaged_record_shows_and_holds_up_the_end_of_a_drain_but_no_other_volume`.

**What is left.** A damaged record of a disk, or of the evidence, still stops the worker.
