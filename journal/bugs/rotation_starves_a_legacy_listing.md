# Purges of other files kept a listing from being answered

**How it showed.** `main` had a file that was purged long ago, and its tree took 2 s to read. While jobs committed and purged other files, its listing got a 503 after two minutes.

**Found by.** A tester who attacked the fix of [`slow_hub_hides_replaced_file`](slow_hub_hides_replaced_file.md).

**Cause.** That fix began anew after any purge in the repository.

**Fix.** It goes by the tombstones of the files that the answer hides (`hub/src/forwarded/hiding.rs`).

**Test.** `a_file_that_was_purged_long_ago_makes_no_read_begin_anew`.

**Cost.** None beyond that fix's.
