# Disks without inodes could not restart

**Found by.** A test of own disks in plain use, with real processes.

**How it showed.** Uploads got a 507 with most bytes free, purges a 503, and after a restart no node became ready.

**Cause.** The reserve counted only blocks.

**Fix.** It keeps an eighth of the inodes too, up to 4,096. A disk that is down to those reports no free space.

**Test.** `a_disk_that_has_used_its_inodes_is_full_and_still_makes_its_marks`.

**What is left.** Nothing holds inodes against other programs, and a disk that has already used its last one needs a file removed by hand.
