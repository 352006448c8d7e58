# `verify` said nothing of the paths that the import had left out

**How it showed.** After a `long-path` waiver, `verify` listed nothing as waived. It released the hub even when the waiver had been withdrawn.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The comparison skipped every such path, on the assumption that the import had seen it and the operator had waived it.

**Fix.** It asks for the waiver itself, and lists each commit that lacks such a path.

**Test.** `paths_that_fit_no_tree_are_left_out_only_on_the_operators_word`.

**Cost.** Two reads for each commit that has such a path.
