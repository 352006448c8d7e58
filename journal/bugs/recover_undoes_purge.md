# `recover` brought back a file that was purged before a salvage

**How it showed.** A file was purged, the hub denied its repository, the copy was salvaged, and the hub showed the repository again.
`recover` then imported the purged file, and anyone could read it.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Purges are indexed by the hub's id so that a new name inherits them, but `recover` did not read that index.

**Fix.** The new repository gets a tombstone for each purge that still stands, before anything is copied into it. At first that missed a
purge that came after the salvage, and any whose salvaged copy had been deleted. So a salvage now leaves the tombstones to an heir without a
name, as [a drop does](drop_undoes_purge.md), and later purges go there too. From the recovery on, the two are separate repositories, and a purge
in one leaves the other alone.

**Test.** `what_was_purged_before_a_salvage_is_not_recovered`, and the two tests that follow it.

**Cost.** One scan of the index for each `recover` and `salvage`. A salvage leaves one small record for good, in the new table `migration-salvaged-from`.
A copy that an earlier release salvaged has none, so its later purges are not passed on.
