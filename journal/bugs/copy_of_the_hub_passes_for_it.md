# A copy of the legacy hub passed for the hub

**Found by.** A reading of the manual.

**How it showed.** A node that was given the address of an older copy served from it, without the commits that had been acknowledged since.

**Cause.** It only checked that one repository there had its `_id`.

**Fix.** It also asks about up to eight acknowledged commits that have not been imported, and refuses a hub that has such a repository without its commit.

**Test.** `a_copy_of_the_hub_that_lacks_an_acknowledged_commit_is_not_the_same_hub`.

**What remains.** A copy that lacks none of those passes. At that moment, nothing that it can be asked tells it from the hub.
