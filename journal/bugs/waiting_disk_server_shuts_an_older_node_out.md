# A waiting disk server kept an older node from creating the store

**Found by** a test of rolling upgrades.

**How it showed.** A new disk server waited on an empty etcd, and the 0.4 node that should have made the store exited with `format level 6`.

**Cause.** Whoever first connects to a group labels it with its own format level, and a disk server connected to look for the store.

**Fix.** A disk server labels no group (`joins_only` in `metadata/src/etcd/settings.rs`). Wrong settings on one can now no longer fix a group's place either.

**Test.** `a_process_that_makes_no_store_leaves_an_empty_etcd_to_any_release`.

**Cost.** Until a node first connects, each disk server connects to the first group anew every three seconds.
