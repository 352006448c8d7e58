# The loss of the largest of three zones took the logs

**Found by.** A test of [the fix for two zones](lost_zone_of_two_takes_the_logs.md), with real processes.

**How it showed.** With zones of three, one and one machines, no node could start once the first was lost.

**Cause.** The list stopped at four places only if two zones had two each.

**Fix.** It stops there whenever the fifth place would be a zone's third.

**Test.** `of_two_zones_either_can_be_lost` in `crates/places/src/list.rs`.

**Cost.** Such a cluster has four places, with the same costs as one of two zones.
