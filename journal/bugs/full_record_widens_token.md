# A trial on a copy was forgotten if the token's record was full

**How it showed.** Nobody could write in 257 of an organisation's repositories, and a member's token was tried on their copies. The hub lost the first and the last, and both were
salvaged. The token was kept out of the first, and wrote to the last.

**Found by.** An attack on the fix of [`salvage_widens_token`](salvage_widens_token.md).

**Cause.** A record names at most 256 untried repositories. A switch waits if there is no room for another, but `try_tokens_on_copy` went on, and a salvage did not look.

**Fix.** If a copy does not fit, the record names its owner, with the least that such a trial has shown. The token has no more than that in whatever is salvaged or recovered under that
owner. A repository that switches is not affected, since every token is tried on it then.

A salvage that refuses while a record is full would not have done: the record may have room again by then.

**Test.** `a_trial_of_a_copy_counts_although_the_tokens_record_is_full`.

**Cost.** A token's record has a new field at its end, which an earlier release ignores and drops. The limit also holds in a rescued repository in which the token's trial passed,
and lasts until the token is imported with `--only`.
