# A disk whose server kept crashing was never repaired

**Found by** a reading of the code, as a lead.

**How it showed.** A server that was up for a second in every five minutes kept its volumes for good, and they had two copies nearly all the time.

**Cause.** Repair waits for an unbroken silence of `repair_after`, and each start ends the silence.

**Fix.** The leading worker counts each disk's starts (`repair/src/watch.rs`). With five that span `repair_after`, and no gap as long, the disk is treated like one that fails its copies. Its volumes move if another disk can take them, and it is given none until it has run for that long.

**Test.** `a_server_that_keeps_crashing_loses_its_volumes_and_one_that_restarts_twice_does_not`, which failed before.

**Cost.** An operator who restarts one server that often has its volumes moved. The count is in memory, so a new leader begins again.
