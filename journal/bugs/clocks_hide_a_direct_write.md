# Clocks hid a direct write from `verify`

**How it showed.** A key was written here and then directly on the old server. `verify` passed if the node's clock was ahead, or if the direct write came before the worker had dated the freeze or within that second.

**Found by.** Reading the code.

**Cause.** A write here replaces the key's record, and `verify` told the old object from a later one by its time.

**Fix.** It goes by [the ETags that the bucket is known to have had](../what-a-bucket-hides.md#etags-in-place-of-clocks) (`models/key_marks.pml`). The freeze is no longer dated.

**Test.** `verify_finds_a_direct_write_behind_a_node_whose_clock_is_ahead`.

**Cost.** One more listing before each freeze. Sixteen bytes for each key, and one record for each forwarded write, until the bucket is detached. A direct write that a write here has replaced is named too, since nothing shows their order. One more write of the key settles it.
