# The run that the cap stops has already ended the undelete

**Found by.** A test of collection and cells, on real processes.

**How it showed.** A collection held a mistaken deletion and a purge back, and deleted no byte. The runbook's `undelete` was refused for both.

**Cause.** A removal's records expired a grace after the removal, and its chunks a grace after they were condemned, which is later. So the cap held back only what nothing led to.

**Fix.** Expired remains, and a deleted repository, stay while they need a condemned chunk that a later sweep will take (`collector/src/undeletable.rs`). They spare no chunk. `--grace 0s` still makes every removal final.

**Test.** `what_the_cap_holds_back_can_be_undeleted_until_it_is_swept`.

**Rejected.** To keep the records only in a run that was capped misses the run between the two graces, which holds nothing back.

**Cost.** A deleted repository's records, inline files included, stay until the run after its sweep: a day or two longer, or another grace if no run condemned its chunks in the first. Each run reads the manifests of expired remains. A capped run still deletes as much as its cap.
