# A recovered repository went to the local account of its owner's name

**How it showed.** The hub's `dan/diary` was recovered as `dan/diary-old`. A local `dan` could read it, and its owner could not.

**Found by.** The review of 89b5310.

**Cause.** A repository without an id on the hub counted as made in Tessera, and so belonged to Tessera's account of its owner's name.
A recovery copies into such a repository.

**Fix.** If the new name has the same owner, the repository is marked as [a salvaged one](salvage_gives_repository_to_namesake.md) is, before anything is copied
into it. Under another owner it belongs to the account that the operator has named.

**Test.** `a_recovered_repository_stays_with_the_hubs_account`.

**Cost.** One more write for each recovery.
