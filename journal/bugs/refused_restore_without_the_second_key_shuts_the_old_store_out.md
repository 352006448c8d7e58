# A restore without the second key shut the old store out

**Found by.** A test of the operator's tools, on `673b733c`.

**How it showed.** A restore with a gateway's settings was refused for lack of `TESSERA_DISK_DELETE_KEY`, after it had claimed the disks.

**Cause.** The first key can write a claim, and only removing the earlier one needs the second. The rehearsal deletes in memory.

**Fix.** The survey asks the logs' disks to forget an entry that does not exist, which needs the second key and changes nothing. A probe under `owner/` would have covered S3 too, but one that could not be deleted would stop every node.

**Test.** `a_takeover_without_the_second_key_is_refused_before_it_claims_the_disks`.
