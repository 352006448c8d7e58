# Git's readers broke every quiet seal if the hub answered in chunks

**Found by.** A test of our own fixes, with real processes.

**How it showed.** With a hub that takes 0.7 s, three clients that polled with `git ls-remote` left a repository blocked.

**Cause.** A reply of unknown length gets a last look at its end. Protocol 2's advertisement had been read and judged whole, but got that look too, as something unknown. With [quiet seals](../quiet-seals.md), no doubling of the patience made up for that.

**Fix.** A reply that has been judged whole gets no last look. Compressed lists of refs, which would have done the same, are read too.

**Test.** `nor_does_git_if_the_hub_sends_its_answers_in_chunks`.
