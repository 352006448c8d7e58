# A disk whose writes hung kept its place among the logs' disks

**Found by.** A test of own disks under faults, with real processes.

**How it showed.** With three machines, every purge got a 503 for as long as one file system was frozen, and the list showed all disks up.

**Cause.** A mark that hung had no time limit, so the disk went on saying that it had proved its age.

**Fix.** A disk whose label takes 30 s to save withdraws its proof until a mark succeeds. It is then silent, leaves the logs, and is repaired like any other.

**Test.** `a_disk_whose_writes_hang_turns_silent_until_they_go_on`.

**What is left.** It takes up to a mark interval and those 30 s, during which purges on three machines still get a 503.
