# A refused commit filled the quota with files that nobody could list

**How it showed.** A commit of 9 MB of text was refused under a quota of 5 MB. The repository was empty, and had no room for 1 MB.

**Found by.** The review of 89b5310.

**Cause.** Each inline file took its room as it was stored, so those that fitted stayed.

**Fix.** A commit reserves room for all its inline files before it stores any. Each file's own write then shares that room. At
first this held only up to 16 MiB, since a larger commit stored files to get them out of memory, and so left them behind whatever it
was refused for. Those now wait on the node's disk (`store/src/write/staging.rs`).

**Test.** `a_commit_whose_inline_files_do_not_all_fit_stores_none` and
`a_refused_commit_stores_nothing_although_its_inline_files_outgrow_memory`.

**Cost.** A commit with more than 16 MiB of inline files writes them to disk once more, and stores them only after the last has
arrived. That was not measured. If its account's share of `upload_disk` is used up, it is not refused, but stores them early, [without roots](lost_race_fills_the_quota.md).
