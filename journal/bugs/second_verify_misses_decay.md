# A second `verify` released the legacy hub although our only copy had decayed

**How it showed.** One bit of a pack changed between two runs of `migrate verify`, and the object kept its length, ETag and time. The second
run said that the legacy hub could be turned off, although that had the only sound copy.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A round relied on an earlier round's read for as long as the file's fingerprint stayed the same. No fingerprint shows decay.

**Fix.** A round that is about to release the hub first queues again each repository whose verdict rests on earlier reads, and reads those
files (`migration/src/report/final_read_back.rs`). [An interrupted round's reads are no exception](resumed_verify_misses_decay.md). A limit on a
read's age was rejected: it rests on a clock, and leaves the same wrong answer within the limit.

At first this left out a round whose token is unproved, although that lets nodes go without the hub too. Now every round that finishes the
migration reads all files.

**Test.** `a_disk_that_has_decayed_since_an_earlier_run_keeps_the_hub_on` and
`a_run_with_an_unproved_token_notices_decay_too_since_it_permits_detaching`.

**Cost.** Every run that releases the hub reads all files once, where a second run used to read almost nothing, and compares their repositories'
history twice. Its time was not measured. If the command is interrupted and workers finish its round unwatched, the next run reads
everything again: 2.0 times the store's bytes in all. Runs that fail earlier, or check a part, cost what they did. `--trust-earlier-reads` gives the old
cost on the operator's word, and needs every node to be upgraded. The round's record has a new last field. A file that decays after its read
in the releasing round is still missed, as it would be a minute after the verdict.
