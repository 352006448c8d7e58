# A waiver of `denied` excused the loss of the next repository of that name

**How it showed.** A repository was deleted on the legacy hub directly, and made again. The operator waived `denied` for the old copy, which frees the name. The new repository took
a commit through a gateway, and then the hub hid that one too. `verify` said that the hub could be turned off, and the commit was never served again.

**Found by.** A tester of the operator's commands.

**Cause.** The waiver went by the name alone, for ever.

**Fix.** It keeps the hub's ids for the copies that are under that name when it is given, and covers only those. If there is no copy, it keeps the ids that the hub has shown under the name.
A waiver that an earlier release stored has no ids, and goes by the name until it is given again.

**Test.** `a_waiver_of_a_denial_does_not_cover_the_next_repository_of_that_name`.

**Cost.** The records in `migration-waiver` gain a last field. Applying such a waiver takes one more read.
