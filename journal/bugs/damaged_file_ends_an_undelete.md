# One damaged or swept file kept a deleted repository from coming back

**Found by.** A test of the operator's tools.

**How it showed.** `undelete` refused a repository with one missing object. A deleted repository takes no upload, and making its name again ends the undelete for good.
A collection that its cap held back had the same effect: it swept a few packs, and all the rest was out of reach. The way round was to block each such file, one refusal at a time.

**Cause.** A repository comes back whole or not at all.

**Fix.** The refusal names `--give-up`. With it, such files come back as pruned ones, and are named. Their commits list them and fail loudly, and an upload heals them.

**Rejected.** A capped run that deletes nothing would never free a large deletion without the operator.

**Test.** `a_repository_comes_back_without_its_damaged_file_if_the_operator_gives_that_up`.

**Cost.** None.

**What is left.** An inline file that is given up vanishes from its commits, as a purged one does.
