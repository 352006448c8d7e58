# A backup held a token without the note that it was still to be tried

**How it showed.** Tokens were first seen while a backup ran. After a restore, some of them read private repositories that the hub had refused them.

**Found by.** The review of 89b5310.

**Cause.** A token and its note lie in two partitions, which are copied at different instants.

**Fix.** Tokens are copied after the repositories, so a repository that has switched comes with what its trials showed. Their ceilings, names and notes are
copied after them. A note that is newer than its token's record does no harm, since every token [is now tried at every switch](hidden_token_limit_lost_at_switch.md).

**Test.** `a_token_that_is_first_seen_during_a_backup_is_still_tried_before_a_switch`.

**Cost.** A backup makes seven more passes over the partitions, each of one table. That was not measured. Its format is the same.
