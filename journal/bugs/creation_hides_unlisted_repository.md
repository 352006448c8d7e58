# A creation could hide a repository that the hub denied

**How it showed.** A private repository was made on the hub directly, after `migrate start`. The operator's token then lost its role, except
in one other owner's repository. A creation of the same name succeeded.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A token that is refused in some repositories and writes in a stranger's gets the same answers as an operator's on a hub with
[closed repositories](closed_repository_blocks_everything.md). And the list that would show the name is older than the repository.

**Fix.** What matters is the token's role under the owner of the new name. A creator's legacy token sees that owner's repositories by itself. For any other
creator, the operator's token is now tried on that owner's repositories. If it is refused or denied in all of them, the creation gets a 503, unless the operator has waived those as
`closed` or `denied`. So an archived repository still stops nobody else's creations.

At first only the owner's first hundred records of the same kind were looked through, and a denial counted only after a switch. Now any model or dataset of hers that came
from the hub will do, also one that has not switched or is set aside.

If the hub has never shown any repository of that owner, nothing is left to try. That is [a name which the hub has denied every time](../../docs/reference/promises.md), and
`verify` reports the collision.

**Test.** `a_token_that_has_lost_its_role_for_one_owner_frees_none_of_her_names` and the test that follows it, in `lab/scenarios/tests/migration/vacancy.rs`.

**Cost.** Until `verify` has passed, such a creation makes two more small requests if its owner has a repository on the hub, and up to 32 if the token is refused. An owner whose
repositories are all archived needs a waiver, or a legacy token. If few of her repositories came from the hub, all her records are read, once or twice. This was not measured.
