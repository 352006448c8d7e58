# A rename before the switch forgot a listing

**How it showed.** A cleanup listed the large files, and the repository was renamed on the legacy hub. An old checkpoint was then committed as `best`, and after the switch the purge took it.

**Found by.** Reading the code. It was what remained of [`purge_forgets_a_listing_before_the_switch`](purge_forgets_a_listing_before_the_switch.md).

**Cause.** The records of a listing belong to our copy, and such a rename makes a new copy.

**Fix.** The switch merges the records of each old copy into the new one, and so does a drop of the old copy. A token's listing under the new name wins. The recorded heads need no change, since commits keep their ids.

**Test.** `a_listing_still_counts_after_a_rename_before_the_switch`.

**Cost.** Two scans for each old copy, at each try of the switch.
