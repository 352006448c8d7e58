# `verify` took a repository that it had just listed for one that was deleted

**How it showed.** In the simulation (`lies`, seed 132000261), a false denial set a repository aside before the start. `verify` listed it,
was then told three more falsehoods about it, and said that the legacy hub could be turned off.

**Found by.** The simulation.

**Cause.** The repository's job believed a denial that a second listing bore out, and the copy then counted as deleted before the start.
Nothing remembered that the round's own listing had shown it.

**Fix.** A listed name that the hub denies fails as `denied` if such a copy of it is set aside.

**Test.** `a_repository_that_verify_has_listed_is_not_taken_for_deleted_before_the_start`.

**Cost.** If a later repository of that name is deleted during the round, `verify` must be run again.
