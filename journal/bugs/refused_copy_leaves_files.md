# A copy that the quota refused left files behind

**How it showed.** A copy of eight objects between repositories got a 403, since only four fitted. Those four stayed. They filled the quota, and were served again although they had been purged from the target.

**Found by.** A tester of the core.

**Cause.** Each file took its room by itself.

**Fix.** The request takes room for all its files before it copies any, as [a commit does](refused_commit_fills_the_quota.md) (`hub/src/copy.rs`).

**Test.** `a_copy_whose_files_do_not_all_fit_stores_none` in `lab/scenarios/tests/store/quotas.rs`.

**Cost.** One more read of the metadata for each 500 files. Not measured.
