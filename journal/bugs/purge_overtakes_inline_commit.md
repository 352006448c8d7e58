# A purge overtook an inline commit, and its file was lost

**How it showed.** An inline commit of purged bytes was held on its way to the legacy hub. The repository switched, and the bytes were purged again.
Both were acknowledged, and the commit lacked its file.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The file had come back before the commit was sent, and [was not stored again](commit_brings_file_back_twice.md) when the commit was applied
anew.

**Fix.** The file [no longer comes back early](refused_commit_undoes_purge.md), so a commit that is applied anew brings it back like any other, and
`Proposal::brought_back` is gone.

**Test.** `a_commit_that_is_applied_anew_brings_its_file_back_only_then`. That the file still comes back only once is shown by
`a_commit_that_has_landed_does_not_bring_its_file_back_a_second_time`.

**Cost.** None beyond that of the other fix.
