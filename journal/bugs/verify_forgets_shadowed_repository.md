# `verify` forgot a shadowed repository that it had reported

**How it showed.** The legacy hub hid a repository from the start, and its name was used in Tessera. Then the hub showed it, and `verify` failed with `shadowed`.
When the hub hid it again, the next `verify` said that the hub could be turned off.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The name's record belongs to the new repository, so nothing remembered the hub's.

**Fix.** It leaves a [sighting](verify_forgets_unseen_repository.md), and fails every round until it is recovered or waived.

**Test.** `a_shadowed_repository_that_is_hidden_again_is_not_forgotten`, in `lab/scenarios/tests/migration/sightings.rs`.

**Cost.** Whoever deletes the shadowed repository on the hub must waive it too.
