# A listing of large files kept a thread for seconds

**How it showed.** With 2,000 large files and 5,000 tags, `lfs-files` made other accounts' reads wait for seconds.

**Found by.** An attack on a recent fix.

**Cause.** [The record of each use](purge_takes_bytes_released_since_the_listing.md) hashes every pair of a ref and a file, and never waited once its trees were read.

**Fix.** It gives up the thread between refs, after every 256 uses.

**Test.** None in the suite, since it takes a clock. The script that found it was run again.

**Cost.** Such a listing itself still takes seconds, where it took 0.1 s.
