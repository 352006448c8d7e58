# A purge took the weights of an inline pointer

**Found by.** A test of the promises, with real processes and git-lfs.

**How it showed.** `main` had the same weights at two paths, of which one was a migrated pointer that only git-lfs reads. A cleanup of the other got a 200, and every clone then failed.

**Cause.** The search for an object's other paths did not read inline files.

**Fix.** It reads those that could be pointers, at the heads of branches and tags. The purge gets a 409 that names the path.

**Test.** `an_inline_pointer_is_a_twin_of_the_object_that_it_names`.

**Cost.** Each search reads the records of those files, a thousand at a time.
