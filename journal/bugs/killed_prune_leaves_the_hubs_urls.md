# A prune that was killed left the legacy hub's URLs working

**How it showed.** A gateway was killed once its prune had purged a migrated file. The prune was run again and succeeded, but another gateway still served the file by a URL that the legacy hub had signed.
The suspicion had been that a restore would then lose or bring back something. It has no way to: a restore goes by the file log, which collection writes from the tombstones.

**Found by.** Reading the code.

**Cause.** A prune marks its files and purges their old copies only at its end. The next prune left out every file that had no root.

**Fix.** A prune first does that step for each outdated file that has a tombstone and no mark (`hub/src/prune.rs`). A kill between the marks and the index by the hub's id still leaves that index without the files. It matters only if the repository is then renamed directly on the hub.

**Test.** `a_url_that_the_hub_has_signed_ends_when_a_killed_prune_is_run_again`.

**Cost.** While there is a legacy hub, a prune of a migrated repository reads one record for each file that was pruned before.
