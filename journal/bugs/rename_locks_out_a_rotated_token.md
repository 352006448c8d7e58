# A rename locked an owner's next token out

**How it showed.** On a hub without ids, an owner renamed her oldest switched repository, and later rotated her token. The new one got a 404 in all her private repositories.

**Found by.** A test of renames and rights.

**Cause.** A renamed record has no legacy id of its own, so [the check of a name's holder](name_without_id_changes_hands.md) took it for one that was made in Tessera.

**Fix.** That check now sees each record as the hub knows it (`Repository::for_trials`). So does the search for a repository to try a token on, which had the same mistake and has no test of its own.

**Test.** `a_renamed_repository_still_shows_whether_its_owners_name_has_changed_hands`.

**Cost.** None.
