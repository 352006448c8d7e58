# One 429 gave a token for models the datasets

**Found by** a test of the second fixes to legacy rights.

**How it showed.** The hub refused a token every dataset, and put one creation of a stand-in off with a 429. The token then read and wrote the private datasets that were made here.

**Cause.** A dataset that could not be made counted as agreeing with the model.

**Fix.** If the hub makes one kind and puts off the other, the trial fails and is repeated.

**Test.** `nor_does_it_if_the_hub_puts_one_stand_in_off`.

**Cost and what is left.** A hub that puts off both still counts as making none, which is a known issue.
