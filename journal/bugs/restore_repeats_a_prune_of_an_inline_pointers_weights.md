# A restore and a tag overlooked the weights of an inline pointer

**Found by.** A test of the operator's tools, and reading the code.

**How it showed.** A restore repeated the prune of weights that the restored `main` names by an inline pointer, and every clone failed. A commit whose inline pointer's weights were pruned could be tagged.

**Cause.** Both walked trees by themselves, and neither read pointers.

**Fix.** Both ask `Catalog::large_files_in`, which does.

**Test.** `an_inline_pointers_weights_count_as_a_file_of_its_tree`.

**Cost.** In a repository that has been pruned, a tag reads its inline files of 114 to 1,023 bytes.
