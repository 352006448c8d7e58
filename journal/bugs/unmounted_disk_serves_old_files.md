# A node whose disk was not mounted served old and private files

**How it showed.** A machine restarted during a migration, without its data disk. The node made an empty store on the mount point, and was ready.
It served the legacy hub's older version of a switched file, and a repository that had been made private. It also acknowledged a commit that was gone once the disk was back.

**Found by.** A script that followed the guide with default settings.

**Cause.** `serve` made a store wherever it found none. `--expect-store` prevented that, but was off, since the first start needed it off.

**Fix.** Making a store is a step of its own, `tessera init`. A node with a legacy store or a configuration file never takes it unasked (`tessera/src/node/engines.rs`).
A second `init` fails, so that nobody puts it before every start. `tessera serve` with neither still makes one, for the quick start: it has no older files to serve.
`--expect-store` outranks `TESSERA_CREATE_STORE`, and `--expect-store=false`, which the guide gave for a first start, still makes a store.

**Not chosen.** A mark outside the data directory, such as in the home folder: a container has no other disk. A mark on the legacy hub: the node would write to a store that it has only been asked to stand in front of.

**Test.** `a_node_with_a_legacy_store_or_a_file_serves_only_a_store_that_init_has_made` in `lab/scenarios/tests/operations/safeguards.rs`.
