# A member who lacked one repository could make no other

**Found by.** [The comparison of a hub with a gateway](../the-hubs-answer-decides.md).

**How it showed.** From `migrate start` on, a member whom the hub had always kept out of one repository got a 403 for every creation, and a 404 in all that others made.

**Cause.** Mixed answers counted as a limit unless the token had once passed in that repository.

**Fix.** After the start, a stand-in shows his role. The repository that he lacks is found by its sweep, which names his token.

**Test.** `a_member_who_was_always_kept_out_of_one_repository_makes_others_after_the_start`.
