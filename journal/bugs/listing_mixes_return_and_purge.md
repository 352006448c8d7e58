# A listing joins one file's old tombstone to another's new one (open)

**How it shows.** Before the switch, one of a branch's two files is purged. During a slow listing it is uploaded again, and then the other is purged. One of them was there at every moment, but the listing shows neither.

**Found by.** A tester of the fixes to purges, which did not cause it.

**Cause.** The tombstones of large and of inline files are read at different moments, and `confirm_files` (`hub/src/forwarded/hiding.rs`) accepts any mixture if the ref has stayed. Neither an upload nor a purge moves a ref.
`catalog/src/locate.rs` has the same rule for after the switch, where this has not been run.

**Fix.** None has been tried. A listing could read its files' tombstones a second time, and begin again if they differ.

**Test.** `known-issues/wrong/listing_mixes_return_and_purge.py`, which is expected to fail.
