# An export left out the weights of an inline pointer

**Found by.** A test of this round's fixes.

**How it showed.** `export` exited with 0, and a clone of the export failed.

**Cause.** It took its large files from the catalog's trees, where a pointer that only git-lfs reads is an inline file.

**Fix.** If the trees do not name every stored large file, it also reads their short inline files, [as a squash does](squash_withholds_the_weights_of_an_inline_pointer.md).

**Test.** `a_squash_does_not_drop_the_file_that_an_inline_pointer_names` covers the catalog's part.
