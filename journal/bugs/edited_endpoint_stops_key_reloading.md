# After its endpoint was edited, a cell's new key was ignored in silence

**Found by** a test of our fixes to cells.

**How it showed.** The operator edited `endpoint` for the next restart, and later changed the key. The node kept the old one and logged nothing, so revoking that failed downloads.

**Cause.** A section is known by its bucket and endpoint, and one that matched no open cell was passed over.

**Fix.** The node logs an error for such a section, and asks for a restart (`tessera/src/node/cell_keys.rs`). It does not take the key: the new endpoint may be another service, whose key would stop the open cell.

**Test.** `a_node_says_that_it_keeps_the_keys_of_a_cell_whose_endpoint_was_edited`.
