# A restore turned one lost repository into all

**Found by.** A test of backups and upgrades.

**How it showed.** The hub took one repository from a member. After a restore from before that, his token got a 404 in every repository.

**Cause.** The log of legacy rights called a single loss a limit, and did not name the repository.

**Fix.** An entry has the places where the token is untried, and the round that names them adds another. A restore makes the token untried there.

**Test.** `a_restore_brings_it_back_only_if_the_hub_has_relented`, which now demands that he keeps the others.

**What remains.** If the round never ended, he is untried under all his owners, which takes the hub to mend.
