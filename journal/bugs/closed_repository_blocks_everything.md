# One archived repository failed `verify` and refused every creation

**How it showed.** The hub refused everybody's uploads to one repository. `verify` could never pass, and if it came first in the listing,
nobody could make a repository after `migrate start`.

**Found by.** The review of 89b5310.

**Cause.** One refusal was taken to show that the token is not an operator's, and nothing could waive that.

**Fix.** `start`, `verify` and a creation now try up to sixteen repositories, of as many owners as they can. After a refusal, a creation goes on only if the token
writes for an owner for whom its holder does not act. (At first any two owners would do, but a user and her organisation are two.) In `verify` a refusal is the obstacle `closed`, which can be waived for
one repository or for all. It is not excused by itself, because a token that has lost its role under one owner gets the same answer. No
waiver lets a token pass that is refused wherever it is tried.

**Test.** `a_closed_repository_stops_no_start_or_creation_and_can_be_waived` and
`a_token_that_writes_only_for_its_holders_accounts_excuses_no_refusal`, in `lab/scenarios/tests/migration/vacancy.rs`.

**Cost.** A token that really is refused is tried sixteen times, and not three. If all sixteen repositories are closed, the operator must
open one. This was not measured.
