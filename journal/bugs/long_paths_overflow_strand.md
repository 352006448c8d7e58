# Long paths kept a repository from switching

**How it showed.** 520 large files with paths of 2,400 bytes never switched, and no waiver applied.

**Found by.** The review of 89b5310.

**Cause.** A strand's record holds 512 paths. By reading, 32 paths of 40,000 bytes likewise overflowed a node of a tree.

**Fix.** One module now bounds what a job stores (`migration/src/record_limits.rs`). A strand needs its paths only for reports, so it shortens
them. A tree needs them whole, so a path of over 16,000 bytes blocks its repository as `long-path`. A waiver leaves such paths out of its
commits.

**Test.** `many_large_files_with_long_paths_are_copied_or_named` and `paths_that_fit_no_tree_are_left_out_only_on_the_operators_word`.

**Cost.** A new reason, `long-path`. A repository with just a few such paths used to switch unasked.
