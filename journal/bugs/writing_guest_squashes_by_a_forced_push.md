# A writer by appeal could drop a history

**Found by** a test of the second fixes to legacy rights.

**How it showed.** A reader whom the hub let commit to one repository was refused a squash. He could still delete a branch, and replace `main` by a forced push.

**Cause.** Those two routes took the hub's yes to a commit for a yes to everything.

**Fix.** Both ask for more than an appeal.

**Test.** `only_a_members_grant_writes_after_the_switch_and_it_deletes_nothing`.

**Cost and what is left.** Such a writer cannot push by git at all until the operator states his rights, as in 0.4. Whether a push drops commits is known only once it is stored.
