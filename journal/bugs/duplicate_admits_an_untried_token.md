# A limited token could use a duplicate of a repository that the hub denies it

**How it showed.** The legacy hub failed one token's trials. Somebody duplicated a private repository that the hub denies that token, and the token could read the copy. A move to another owner did the same.

**Found by.** An independent test of limited tokens while a sweep was held up. The move was found by reading.

**Cause.** A duplicate counts as made in Tessera, where the hub cannot be asked. A token has rights there until a limit is found anywhere, and a trial that fails finds none.

**Options.**

| | |
|---|---|
| Keep a token out of all that was made here while any of its trials is open | One repository that the hub cannot answer for would lock its owner's tokens out of the others, and for good once the hub is off. |
| Give the copy its own mark and sweep | The hub crate would have to queue a durable job, and a copy under another owner has other tokens. |
| **Wait for the source's sweep, and remember the source** | Chosen. After the sweep, each token that was not shown to be let in names the source in its own record, so the copy needs only that name. |

**Fix.** A duplicate or a change of owner of a private repository waits until its source has been swept. The copy's record names the source, also through further copies and renames. A token that is untried in the source is untried in the copy.

**Test.** `a_private_repository_is_neither_copied_nor_given_away_before_its_sweep`, `a_token_whose_trial_keeps_failing_stays_out_of_that_repositorys_copies`, and two planted bugs in `models/lazy_rights.pml`.

**Cost.** While a sweep is blocked, such a duplicate gets a 503 after two minutes. Before 0.4 the switch itself was blocked, and the duplicate got a 409.
A token that is first seen once the source is beyond recall cannot be tried there, and has the rights that it has in anything else that was made here.

**Since then.** The hub still has a source that was deleted or given away here, so a later token is tried on that, and its refusal stands for the copies. The test is `a_token_that_comes_once_its_refusal_is_gone_stays_out_of_the_copy`. Only a source that the hub has lost too cannot be tried.
