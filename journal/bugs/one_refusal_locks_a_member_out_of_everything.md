# One refusal locked a member out of everything

**How it showed.** After the switch, the hub took one repository from a member. His token then lost every private repository, his own and those made in Tessera too, and could create none.

**Found by.** A test of the fixes to legacy rights, after release 0.4.

**Cause.** A refusal had the token examined, and mixed answers under one owner meant a limit of unknown extent, which leaves no right where Tessera has authority.

**Fix.** A token that has passed its trial in a repository had no limit there. If the hub later refuses it that one, and allows others of the same organisation, the token is tried everywhere again and loses what is refused.
It gets that back if the hub relents. A refusal under the user's own name, or in half of an organisation's repositories, is still a limit. So is one in a repository where the token has never passed.

A test of this fix found two routes that it had left. "Half" counted only the repositories that had switched, so up to 32 others are now tried before that verdict.
And a later change of the member's role made the same refusal look like a limit again, since no sample gave what he had had.

[A stand-in](../the-hubs-answer-decides.md) has since replaced "half" and "has passed", and [a restore](restore_turns_one_lost_repository_into_all.md) keeps the loss single.

**Test.** `single_losses.rs`, and the retrial in `models/lazy_rights.pml`.
