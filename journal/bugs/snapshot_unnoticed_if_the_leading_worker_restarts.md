# A disk that came back from a snapshot was never compared

**Found by.** A test of own disks under faults, with real processes.

**How it showed.** A machine with the leading worker came back from a snapshot a few seconds old. A pack kept two copies for up to 14 days, while `disks list` said that none was short. Two more disks then lost it.

**Cause.** Only the leader's memory knew of each disk's start. A new leader had no earlier start to compare with, and the disk had cleared its own silence.

**Fix.** The start at which a disk was last compared is stored, and its copies count only while that is its present start. See [evidence for copies](../evidence-for-copies.md).

**Test.** `a_new_leader_compares_a_disk_that_restarted_while_nobody_led`, `disks_that_were_never_compared_take_turns_and_no_later_leader_repeats_that`.

**Cost.** A disk's volumes show as short for some seconds after each restart of its server.
