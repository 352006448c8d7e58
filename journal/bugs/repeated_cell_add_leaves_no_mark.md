# A repeated `cell add` did not mark its bucket as used

**How it showed.** The bucket failed just after it was listed. The repeated command succeeded, and the bucket lacked [the mark that keeps a copy of the store from adding it](cell_add_in_a_copy_stops_the_original.md).

**Found by.** Reading the code.

**Cause.** Only the command that listed the cell wrote the mark.

**Fix.** Every repetition writes it.

**Test.** `a_repeated_addition_marks_the_bucket_as_used_if_the_first_could_not`.

**Cost.** One more listing for each addition.
