# `verify` did not list an owner whose only known token could not write

**How it showed.** Dan's servers pulled with a read-only token. He was not among the owners without a token, so nobody imported his other one.

**Found by.** A tester of the operator's tools.

**Cause.** The list went by each token's user and roles, and not by its scope.

**Fix.** A token counts only if the rules of access let it write in all of the owner's repositories.

**Test.** `verify_lists_the_owners_whose_known_tokens_cannot_write`.

**Cost.** None.
