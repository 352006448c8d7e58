# A hiding that followed the hub was not final

**Found by.** An attack on the fixes to legacy rights.

**How it showed.** A restore made such a repository public again. And one that had been hidden on both sides was hidden again after its owner had published it (`publication_is_undone_by_the_hubs_old_copy`). Neither was in a release.

**Cause.** The lap wrote no entry in the log, and no note if ours was private already.

**Fix.** It hides as an owner does, and writes its note in both cases.

**Test.** `a_hiding_on_the_hub_outlasts_a_restore_but_not_its_owners_later_word`.

**What remains.** A publication within one lap of the hub's hiding is undone once.
