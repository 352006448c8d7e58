# An upload that lagged behind like ones stored much of its file again

**How it showed.** `like_files_that_arrive_together_are_stored_once` failed in about one run of fifty. Five like files took up to 1.5 times the space that they need.

**Found by.** Repeating that test on a busy machine.

**Cause.** Uploads on one node find each other by their claims, which ended with their upload. One that lagged then had only the hints, which are sparse after a file's start, and which it had looked for before they were written.
We first blamed the shortage of memory that also turns the following off. Raising that threshold changed nothing.

**Fix.** The claims of stored packs stay for as long as any upload is open on the node, up to 16,384 of them. In 75 runs the files took at most 1.06 times the space.

**Test.** `an_upload_that_lags_finds_the_packs_of_one_that_has_ended_without_their_hints`.
