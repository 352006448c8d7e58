# An interrupted `cell add` could not be repeated

**How it showed.** It was interrupted between writing and deleting its probe for room. The bucket was then refused, as one that holds objects but names no owner.

**Found by.** A test of the operator's tools.

**Cause.** Of two tests for an empty bucket, only one passed over such probes.

**Fix.** There is one test.

**Test.** `an_addition_that_has_left_its_probe_for_room_can_be_repeated`.

**Cost.** The probe's four bytes stay in the bucket.
