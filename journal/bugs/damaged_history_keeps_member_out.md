# A flipped bit in the leader's history kept an etcd member out

**How it showed.** One bit flipped in the leader's copy of a key that had been deleted. An emptied member refused that database again and again, although the third member was sound.

**Found by.** A tester of the fix for [`starting_member_takes_damage`](starting_member_takes_damage.md), which caused it.

**Cause.** The refusal was right, since the damaged key would have come to life in the new member. But the leader's answers did not show that key, so the guard saw no reason to move the lead.

**Fix.** After a refusal, if the other two differ and neither seems worse, the one that did not lead is given the lead (`guard/membership.rs`).

**Test.** `an_empty_member_is_filled_although_the_leaders_history_is_damaged`.

**Cost.** One refused database and one change of leader. If both others have such damage, the member waits until etcd has compacted it away.
