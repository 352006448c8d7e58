# Whoever took a removed member's old name vouched for him

**How it showed.** The hub gave no ids. The operator removed Bob from `lab`. He became Robert and replaced his token. An outsider registered `bob` and used a gateway once. Robert then read and wrote `lab`'s private repository.

**Found by.** A test of the fix for [`renamed_member_with_a_new_token`](renamed_member_with_a_new_token.md).

**Cause.** `may_evade_a_limit` took every token under the name for the limited member's. The outsider's was answered with another name than Robert's, so they seemed to be two people.

**Fix.** If any of a name's tokens has ever had the organisation, only those are asked. To ask only tokens from before the limit was considered. But then a limited member who rotates a token
would lock every new member out, and a repeated `org remove` would move the date.

**What remains.** By reading only: a new holder of the old name is believed if the hub's organisation admits that account too. That looks exactly like Bob's next token.
And a token that ends after its first read, but before its examination, leaves no record. Its user then counts as one who never showed a token, and returns with no outsider's help.
That happened in 2 of 40 runs before the fix and 4 of 40 after it, and in no run in which Bob's token had a record.

**Test.** `an_outsider_who_takes_her_old_name_does_not_vouch_for_her`.

**Cost.** A new member's examination reads the organisation's list of tokens, if it has a limit. A token that a limited member first shows after leaving the hub's organisation no longer spares new members an `org add`.

**Since then.** [The hub now gives its users' roles](../the-hub-gives-roles.md). That replaced this fix and its tests, except for the limits that earlier releases recorded.
