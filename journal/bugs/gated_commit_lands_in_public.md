# A gated repository's commit landed in a public one

**How it showed.** Before `migrate start`, a delayed commit to a gated repository landed in the next repository of that
name, which anyone could read.

**Found by.** The review of 89b5310.

**Cause.** Only a private repository's commit was tied to the head of its branch.

**Fix.** A gated repository's is too.

**Test.** `a_gated_commit_stays_out_of_the_next_repository_of_that_name`.

**Cost.** Such a commit makes one more request to the legacy hub, and is sent again if it loses a race. It was not
measured.
