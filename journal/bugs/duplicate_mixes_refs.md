# A duplicate could have refs from different moments

**How it showed.** Never in a run. The refs of a repository with over 500 were read in pages, and a write could fall between two.

**Found by.** Reading the code.

**Cause.** The scan that was used is no snapshot.

**Fix.** They are read as a backup reads, at one revision.

**Test.** `the_refs_of_a_duplicate_are_of_one_instant_however_many_there_are`.

**Cost.** None that we know of.
