# Large commits to several branches starved a purge

**How it showed.** Eight clients kept committing 1,500 new inline files, each to a branch of its own. A purge in that repository had no answer after 70 s.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Since [purges wait for claims](purges_starve_large_commit.md), a purge needed a moment at which no branch had one. Claims that overlap leave none.

**Fix.** After five seconds a purge waits only for the commits whose claims it found when it came (`store/src/commit_priority.rs`, `models/claim.pml`). A later commit is still made on condition that
nothing was purged since it saw its roots, so it never lacks a file.

**Test.** `a_purge_ends_although_some_branch_always_has_a_claim`.

**Cost.** Under such a load, each transaction of a purge waits five seconds or more. If it then takes a large file that a later commit names, that commit gets a 503 and can
[leave its inline files](broken_off_commit_leaves_files.md).
