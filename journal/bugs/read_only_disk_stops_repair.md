# A read-only disk stayed up, and stopped repairs

**Found by.** A tester who aborted a disk's file system, as ext4 does after an error.

**How it showed.** The disk stayed `up`, kept its place in the logs, and was chosen as a spare again and again. After another machine was lost, volumes stayed short of copies although three disks had room.

**Cause.** A mark that failed left the disk's last proof standing, which is meant for an outage of etcd. So the disk still told the worker that it was in order.

**Fix.** A disk that cannot write its label forgets its proof, unless it is only full. It then counts as silent, and is repaired like a lost one. It still serves reads. The worker's log now says why a disk is silent.

**Test.** `a_disk_that_has_turned_read_only_is_replaced` in `crates/repair/tests`.
