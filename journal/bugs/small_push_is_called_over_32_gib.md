# A push of 1.8 GiB was said to have 32

**How it showed.** 300 versions of a table of 6 MB were refused.

**Found by.** A test of the stated limits.

**Cause.** Each decoding counted its whole buffer once for every delta of its chain, and a blob is decoded three times.

**Fix.** A blob counts once, with its length. A chain counts only as far as it costs more than git's usual 50 deltas. Trees and commits count at each use, since they can be named again and again.

**Test.** `the_versions_of_a_file_count_as_their_lengths_however_they_are_chained`.

**Cost.** A push within the limit may cause about 200 times as much copying of memory as it has bytes.
