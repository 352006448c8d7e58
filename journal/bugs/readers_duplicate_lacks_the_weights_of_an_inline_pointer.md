# A reader's duplicate lacked the weights of an inline pointer

**Found by.** A lead from a review of earlier fixes, confirmed with real processes.

**How it showed.** The duplicate got a 200, and its clone failed for want of `main`'s weights. It took no squash.

**Cause.** A reader is given only the files that refs reach. That walk did not read inline files whose text is a pointer.

**Fix.** It does, also when it catches up after a purge. The walk that does not is no longer public.

**Test.** `a_readers_duplicate_has_the_weights_that_an_inline_pointer_names`.

**Cost.** A reader's duplicate reads every inline file of 114 to 1,023 bytes.

**What is left.** Earlier duplicates lack those weights until they are pushed there.
