# A listing lacked a file that its branch had at every moment (partly open)

**How it showed.** An owner kept replacing `model.bin`, and purged each old version afterwards. Over half of the listings of `main`, which had 10,000 files, got a 200 without it.

**Found by.** A tester of the core.

**Cause.** A read takes its ref first, and its files' roots later. If both writes came in between, it joined the old tree to the new tombstone. A resolve could give a 404 in the same way.

**Fix.** A read of a branch or tag that finds a file missing looks at the repository's purges again. If there has been one, and its ref has moved, it begins anew, unless this node had seen those files' tombstones
before the read began (`catalog/src/locate.rs`). A read that names a commit, as the later pages of a tree do, shows that commit without what has been purged by then.

**Test.** `a_file_that_is_replaced_and_purged_during_a_read_of_its_branch_is_found` and `a_branch_is_read_again_only_if_a_file_that_it_had_was_purged_meanwhile`.
`known-issues/stuck/listing_omits_replaced_file.py` shows what remains, and is expected to fail.

**Cost.** A read that meets a purged file reads one more record. A listing waits while each try meets both a commit to its branch and the purge of one of its files, and can then end in a 503, or in a 413
since each try is charged for its memory. At first purges alone did that, as an attack showed. Not measured.
