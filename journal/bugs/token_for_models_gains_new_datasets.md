# A token for models gained new datasets

**Found by.** An attack on the fixes to legacy rights.

**How it showed.** The hub refused a token every dataset, and it could use those that were made here. It was in no release.

**Cause.** The stand-in was always a model.

**Fix.** There is one of each kind, and they must agree.

**Test.** `a_token_that_the_hub_keeps_out_of_datasets_gets_none_that_is_made_here`.
