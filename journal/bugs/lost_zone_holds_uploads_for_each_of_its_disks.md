# Uploads waited for each disk of a lost zone in turn

**Found by** a test of the core, after a run on 240 machines.

**How it showed.** When a zone of twenty disks fell silent, uploads at sound gateways took 10 to 15 s. None failed.

**Cause.** A write gives a silent holder 1.5 s. Every other triple has a disk in that zone too, and a node learned of each only by waiting for it, until the worker's list arrived.

**Fix.** Once a holder has been silent for half a second, the node probes two other machines' disks in its zone, and two outside. If only those outside answer, it probes the whole zone, so the next choice passes over all its silent disks (`volumes/src/lost_zone.rs`).

**Not chosen.** To probe the zone at once would have every node call hundreds of disks for one lost server. To leave the zone out unprobed would put two copies in one zone on a guess.

**Test.** `a_write_waits_once_for_a_lost_zone_and_one_lost_disk_has_few_others_probed`, which failed before.

**Cost.** Four probes for each write that meets a silent disk, in a cluster with zones.
