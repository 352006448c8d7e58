# A detach locked owners out of unswept repositories

**How it showed.** The hub was lost just after a switch. `migrate detach --unverified` succeeded without a word, and the owner's token got a 404 in that repository for good.

**Found by.** A test of rights during a migration.

**Cause.** The detach looked for unswitched repositories, and not for those that awaited their trials.

**Fix.** It refuses and names them, with the remedies, until `denied` is waived for each.

**Test.** `a_detach_names_the_repositories_in_which_no_token_has_been_tried`.

**Rejected.** Lifting the mark, which would let in a token that the hub had limited there. Accepting the waiver `unknown-rights`, which is often given for `'*'` and for another reason.
