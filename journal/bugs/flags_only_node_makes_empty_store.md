# A node with only `--data` made an empty store on an unmounted disk

**Found by** a reading of [the earlier fix](unmounted_disk_serves_old_files.md), which covered only nodes with a settings file or a legacy store.

**How it showed.** `tessera serve --data DIR` on a bare mount point was ready, answered 404 for everything, and took writes that were gone once the disk was back.

**Fix.** A data directory other than the default expects a store too (`expects_store` in `tessera/src/node/engines.rs`). Plain `tessera serve` still makes one, in the image too.

**Test.** `a_node_that_expects_a_store_makes_none_on_an_empty_disk`.

**Cost.** A first start with `--data` needs `tessera init --data DIR` before it, as its refusal says. No mark outside the directory could spare that, for the reasons on that page.

**Left.** A container whose volume is missing has the default directory, and makes a store there. Give it `--expect-store`.
