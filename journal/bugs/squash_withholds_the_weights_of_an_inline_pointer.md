# A squash withheld the weights of an inline pointer

**Found by.** A test of this round's fixes.

**How it showed.** After a squash, strangers could not clone a public `main` whose pointer the catalog holds as an inline file.

**Cause.** Only the prune had learned that such a pointer names a file. The rule for squashes took the current weights for dropped.

**Fix.** Before a file is called dropped, the short inline files that the refs reach are read, once for each state of the refs.

**Test.** `a_squash_does_not_drop_the_file_that_an_inline_pointer_names`.
