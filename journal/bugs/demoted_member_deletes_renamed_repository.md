# A demoted member deleted a repository that was renamed or made in Tessera

**How it showed.** A hub that states no roles made a member a reader. For some minutes he could still publish, purge and delete such a repository.

**Found by.** A search for [the same mistake](rename_locks_out_a_rotated_token.md) elsewhere, and a test of renames and rights.

**Cause.** The fresh trial before such an act was made only if the record itself had a legacy id.

**Fix.** The token is tried under the name that the hub knows. For a repository that the hub never had, it is tried on another of that owner's.

**Test.** `a_member_whom_the_hub_has_made_a_reader_deletes_nothing`, which now has all three kinds.

**Cost.** One more request to the hub for each such act, and for a repository made in Tessera a listing of its owner's.
