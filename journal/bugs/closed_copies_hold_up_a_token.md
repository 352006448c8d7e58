# Many closed copies kept a new token's trials from ending

**How it showed.** Nobody could write in 270 of an organisation's repositories, whose copies waited for their switch. A member's new token read a switched repository, but
its creations got a 503 and its listing was held. With 250 it worked. Other repositories of that owner still switched.

**Found by.** An attack on the fix of [`salvage_widens_token`](salvage_widens_token.md).

**Cause.** A token is also tried on waiting copies, and those counted towards the 256 names of its record. If they did not fit, the token stayed untried under that owner.

**Fix.** Copies that do not fit are left out, and the record [bounds the token in whatever is salvaged](full_record_widens_token.md) under that owner. This is done only if the hub has
answered every trial. Otherwise they are repeated, as before.

**Test.** `a_late_tokens_trials_end_although_it_cannot_name_every_closed_copy`.

**Cost.** Such a token needs `import-tokens --only` to have more in any of that owner's salvaged repositories than it had in the closed ones.
