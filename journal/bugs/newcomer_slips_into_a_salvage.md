# A newcomer's token that was examined while a salvage ended got the repository

**How it showed.** The hub lost a private repository, and somebody else showed a token under its owner's name. The salvage took that token for a namesake's, and waited two seconds for the
gateways to notice. The token was examined again in that time, and then read the salvaged repository. So did a token that was first seen then.

**Found by.** Suspected after the fix of [`salvage_passes_to_new_registrant`](salvage_passes_to_new_registrant.md), and shown by holding a salvage at its gate.

**Cause.** An examination doubted a name only once it had a rescued repository, and the salvage judged the tokens before it named the copy. Between the two, nothing doubted it.

**Fix.** A salvage first records that it has begun, and an examination counts such a copy as rescued while it is set aside. An examination that gives a token a name also looks again
after its write, and judges the token as the salvage would have unless that had ended before. The id of a token that came after the loss is not recorded merely because the token has rights.

That second look was lost if the gateway died just after its write. Now the same write records that it is owed, and the token's trials, without which it has no rights in what is salvaged,
begin by making up for it. A gateway that died just before that write had already recorded the newcomer's id, which let him in later. So a salvage also forgets an id that no token stands behind, [if it came after the loss](salvage_forgets_true_id.md).

**Test.** `a_newcomer_who_is_examined_while_a_salvage_ends_does_not_get_it` and `nor_does_one_who_is_judged_before_the_salvage_and_recorded_after_it`.
`nor_does_one_whose_gateway_dies_just_before_or_after_recording_him` has the two deaths.

**Cost.** A salvage leaves one small record for good, in the new table `migration-salvage-begun`. A new token costs up to three more reads for each of its owners. After a salvage that
failed, new tokens are judged as if it had succeeded, until the copy returns or is dropped. A token's record has a new field at its end, and is written once more for each new name.
