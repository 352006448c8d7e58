# Git did not show a branch `run/1` beside `run`

**Found by.** Reading the manual's warnings against the promises.

**How it showed.** A mirror lacked that branch, with no error.

**Cause.** Git keeps a ref as a file. A push of such a name was refused, but the API made it.

**Fix.** The API gives it a 400, which `exist_ok` does not swallow. An export already fails on an older pair. Where `run` has such neighbours already, more can be made, so that a job which worked on a hub without git goes on after the switch.

**Test.** `the_api_makes_no_ref_that_would_hide_or_be_hidden_from_git`. Two tests that had made such a pair now make it by a race, and are otherwise unchanged.

**Cost.** One more round trip for each new ref.

**What remains.** Older pairs, and two creations at the same moment, since no transaction can depend on a range of keys being empty.
