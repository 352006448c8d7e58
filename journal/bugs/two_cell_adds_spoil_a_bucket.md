# Of two `cell add` at once, the refused one could not be repeated

**How it showed.** Its bucket was refused from then on, as "first used under another number".

**Found by.** Reading the code.

**Cause.** Both claimed their buckets for the same number, and only one was listed.

**Fix.** The loser takes back the claims that it has written, and says to add the bucket again. If it is killed before that, the bucket must be emptied.

**Test.** `of_two_cells_that_are_added_at_once_the_refused_one_can_be_added_again`.

**Cost.** None.
