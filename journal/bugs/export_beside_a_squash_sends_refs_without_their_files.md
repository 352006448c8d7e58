# An export beside a squash sent refs without their files

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** The other server got a head whose weights answered 404, if the branch was squashed or deleted during the export.

**Cause:** The refs were read first, and `lfs-files` later said which files the refs led to by then.

**Fix:** `POST API/export/large-files` lists the files in the histories of the very commits that are sent.

**Test:** `an_export_sends_the_files_of_its_commits_although_a_squash_overtakes_it` in `lab/scenarios/tests/migration/export.rs`.

**Rejected:** reading the refs again after the listing, which misses a branch that goes and returns, and starves on a busy repository. Reading the pointers from a pack of the whole history fails once an old inline file is purged.
