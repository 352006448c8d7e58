# A commit of purged inline files was applied in two steps

**How it showed.** Readers saw the new commit without its files. After a hang-up the branch had 19 of its 1,500 files, for good.

**Found by.** The review of 89b5310.

**Cause.** So that a refused commit should bring no purged file back, the branch moved first and the files were stored afterwards.

**Fix.** Up to 62 such files get their roots in the transaction that moves the branch (`store/src/inline_roots.rs`). Any more are
brought back just before it, once the commit has been rehearsed and is known to fit the quota. Before the switch all come back
first, if the legacy hub shows the branch, the parent and the large files that the commit needs.

**Test.** The rule before the switch [has since changed](refused_commit_undoes_purge.md). The fix is tested by
`purged_files_are_back_by_the_time_that_their_branch_moves` and
`a_purged_file_is_back_by_the_time_that_the_legacy_hub_has_its_commit`.

**Cost.** Files that come back before the commit stay back if it is then refused after all, as after an upload by LFS. Before the
switch, such a commit makes up to two more requests to the legacy hub.
