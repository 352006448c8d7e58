# After a drop, a forwarded commit counted as a direct push

**How it showed.** Before the start, Ada purged a file, committed another and renamed the repository on the legacy hub. The operator dropped the old copy. The repository was then blocked as `pushed-after-purge`.

**Found by.** A tester of the operator's tools.

**Cause.** The marks of forwarded commits were read from the old copy, and went with it. The purge was inherited.

**Fix.** A drop [hands over](drop_loses_renamed_repositorys_commit.md) the marks too. A commit whose answer was lost has none, and still needs a waiver after a drop.

**Test.** `a_drop_makes_no_direct_push_of_a_commit_that_was_forwarded_under_the_old_name`.

**Cost.** A drop copies one small record for each such commit.
