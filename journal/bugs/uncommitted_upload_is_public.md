# Anyone could find the file of a refused commit

**How it showed.** A commit to a public repository was refused, and anyone got its large file's hash from `lfs-files`,
and then its bytes.

**Found by.** The review of 89b5310.

**Cause.** Reading sufficed to list a repository's objects. A reader could also duplicate the repository, and list them
in the copy.

**Fix.** `lfs-files` takes the right to write. A duplicate that anyone else makes has only the commits and files that
the source's refs reach.

**Test.** `a_reader_cannot_find_a_file_that_no_ref_reaches`.

**Cost.** Readers, and tokens that only read, can no longer call `lfs-files`. A reader's duplicate walks every tree of
the source once. It was not measured.
