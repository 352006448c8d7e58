# A stream of purges starved a large commit

**How it showed.** While other files of its repository were purged about twenty times a second, a commit of 30,000 paths took 87 s.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A commit is made on condition that nothing was purged since its first read, and each attempt builds its tree anew. Purges did not give
way to a [claim to go next](large_commit_starves.md).

**Fix.** A purge waits for every claim in its repository, and is made on condition that there has been no new one (`store/src/commit_priority.rs`).

**Test.** `a_slow_commit_lands_although_other_files_keep_being_purged`.

**Cost.** A purge waits for one attempt of such a commit, or up to 20 s if its node dies. In a repository that has ever had a claim, it makes one more scan.
