# Git was told that a renamed repository was missing

**How it showed.** A push or a fetch that met a rename failed with "not found", or with a redirect that git does not follow. The same command then worked.

**Found by.** A test of git under a load of renames.

**Cause.** The new name was looked for only when a request began, and was then given as a redirect, even to a POST.

**Fix.** A POST is served under the new name. A push looks again once its pack has arrived, and a fetch once it has been refused. A push that is being stored when the rename comes is told to run again.

**Test.** `git_is_never_told_that_a_renamed_repository_is_missing`.

**Cost.** One more read for each push.
