# The loss of one zone of two took the logs

**Found by.** A test of own disks under faults, with real processes.

**How it showed.** Every node turned unready, and none could start, although every pack had a copy.

**Cause.** The logs always took five disks, so one zone had three, and a read needs three of five.

**Fix.** Two zones get two each. A read needs two of four, so the list can be read and replaced.

**Test.** `of_two_zones_either_can_be_lost`.

**Cost.** With four, a write needs three of them, and a restore must be told apart from an old worker by stopping every node, as with four machines.
