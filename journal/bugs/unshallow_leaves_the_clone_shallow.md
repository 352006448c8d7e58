# `--unshallow` left a clone shallow

**How it showed.** A branch that the fetch did not name stayed cut off. `--deepen` and `--shallow-since` also gave too few commits.

**Found by.** A comparison with git's own server.

**Cause.** History was extended only from the wanted tips, and a merge with one old parent hid the other.

**Fix.** As in git, `--unshallow` and `--deepen` start from all of the client's ends, and a date is applied to each parent. After a squash, a reader's ends count only if a ref reaches them.

**Test.** `a_shallow_clone_is_deepened_as_gits_own_server_does_it`, with seven series of options in both protocols.
