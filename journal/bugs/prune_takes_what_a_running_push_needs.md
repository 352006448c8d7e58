# A prune took what a running push needed

**Found by:** a review of the causes of other bugs, confirmed with real processes.

**How it showed:** Old weights were copied or uploaded again, a prune ran, and their commit got a 400.

**Cause:** A copy of a file that the repository had wrote no `UploadedAgain`. And an old commit that was dated ahead seemed to be the one that the upload waited for. A third way had no script: git's push stores its commits before it moves a ref, and those made its files look outdated.

**Fix:** A copy is noted like an upload, also within one repository. A commit ends the wait only if it arrived later. Pushed commits that no ref has reached yet keep their files for a day. [Arrivals](../arrivals.md) has the design and its costs.

**Test:** `the_files_of_a_push_are_kept_until_it_has_moved_its_branch` in `crates/catalog/tests/catalog/outdated.rs`, and `a_prune_leaves_old_weights_that_were_uploaded_or_copied_for_a_commit` in `lab/scenarios/tests/migration/git_dates.rs`.
