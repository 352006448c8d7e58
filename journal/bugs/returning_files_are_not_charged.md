# Purged files that a commit brought back took their memory twice

**How it showed.** By reading. A commit may carry 64 MiB of inline files that were purged.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The files themselves were charged, but up to 62 of them are made into packs at once, and those copies were not.

**Fix.** They are charged before the commit is tried. [Since then](lost_race_fills_the_quota.md) those copies have gone: a purged file is written like any other, within `upload_memory`.

**Test.** `the_purged_files_that_a_commit_brings_back_are_charged_once`.

**Cost.** None any longer.
