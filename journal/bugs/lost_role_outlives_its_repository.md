# A doubt about the operator's token could not be cleared

**Found by.** Torture with a lying hub, seed 2617594717, in CI. It lost nothing.

**How it showed.** With the hub healthy again, `migrate verify` said of one repository that "TESSERA_LEGACY_TOKEN cannot see it, so it is not an operator's". It would have said so for ever, and so would a first `migrate start`.

**Cause.** While the token had lost its role, a user's token saw a private repository that it did not, and that name was recorded.
The doubt counted until the token saw a private repository of that name. But the owner had deleted it, so no token could. A rename or a publication had the same effect.
That run's folder was not kept, but with `--volatile-share 0.7 --deletions 5` three more runs failed in the same words.

**Fix.** If that repository is accounted for, any private repository of another account's clears the doubt. If the hub shows none, the token is `unproved`, which can be waived.
A repository that was deleted directly on the hub leaves no trace here, so that takes the waiver `not-found`, which the message names.

**Rejected.** To drop the doubt with the repository would clear a token that may write to every public repository and sees no private one.
To ask the user's token again fails once that token is revoked.

**The other doubts.** We read each record from which `verify` can report a problem, and asked whether a healthy hub clears it.

| Record | What clears it |
|---|---|
| A repository that is set aside, or was only seen in a listing | The hub shows it again, or a gateway deletes it. |
| A refusal of the operator's writes, empty lists, refs that went back, missing git objects | Nothing is recorded. Each round or pass asks again. |
| A flaw in the hub's trial | It takes two failed trials in a row. The first `migrate start` tries again, and later it blocks no switch. |
| A user's token that seemed limited | It takes twelve refusals in a row beside twelve admissions of the operator, and each examination asks again. |

The simulation's story of lies already demands a clean `verify` once they end. It missed this doubt since its hub never shows a user more than the operator.

**Tests.** `a_role_that_came_back_is_believed_whatever_became_of_the_hidden_repository` and `a_token_that_sees_nothing_private_is_not_cleared_by_a_deletion`, in `lab/scenarios/tests/migration/tokens.rs`.
