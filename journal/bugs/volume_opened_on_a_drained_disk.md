# A volume was opened on a disk that had been drained

**Found by.** The test suite, by chance, on `a9608473`. Its other 3,009 tests passed.

**How it showed.** `every_machine_is_exchanged_by_a_drain_a_loss_or_an_empty_disk_while_files_are_pushed` hung in `disks replace`. A volume's repair waited for a disk that had been drained and switched off. No file was lost, and `disks give-up` is the way out.

**Cause.** A node reads the table of disks in the background, and only when it writes. So it chose three disks from a table that was older than the drain, and opened a volume on them.
When a second of the three was lost, one holder was left, and repair needs the listings of two. We saw that state, and infer the order of events from the node's log.

**Fix.** Before it opens a volume, a node reads those three disks' records again if they are over 250 ms old, and chooses anew if one is leaving. Reading them every time failed the test of what a thousand disks cost. That test writes in no time, so it does not count these reads.
A node that stalls between that read and its commit for a whole drain can still open one. But the drained disk refuses it, so no write to it is ever acknowledged (`models/disk_drain.pml`). The worker's report therefore remembers the order under which each disk was drained, and the repair of such a volume waits for no second listing. That memory ends when the disk is given up.

**Test.** `no_volume_is_opened_on_a_disk_that_was_drained_since_the_table_was_read`, `a_volume_that_a_stalled_node_opens_on_a_drained_disk_waits_for_no_lost_holder`.
