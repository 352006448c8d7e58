# Overlapping writes escape the quota before a freeze

**How it showed.** A deletion was held after the old server had made it. A PUT of that key overtook it, and its file then counted for nothing until the import.

**Found by.** Reading the code.

**Cause.** The quota counts our copies, and each is recorded after the old server has taken its write. So two writes can be recorded in another order than they were made in,
a copy can miss the record of its source, and a write whose outcome is unknown gets none.

**Fix.** Under a quota, a write first keeps its file as a copy under a name of its own, a *room*. It becomes the key's copy only if no other write has changed that meanwhile, and a deletion drops the copy on the same condition.
A refused write gives its room up. Any other room stays until the switch, or until the key is written or deleted two minutes later. A copy whose source has a room goes through the gateway, and is counted.

**Not built.** To record each write under its key first would let one that the old server refuses take the earlier file out of the count. To ask the old server afterwards mends only the order, and a request that is given up after 19 s runs no code afterwards.

**Test.** `a_put_that_overtakes_a_deletion_is_counted`, `overlapping_puts_count_until_the_switch` and `a_forwarded_write_whose_outcome_is_unknown_is_counted`.

**Cost.** Under a quota, a forwarded write makes one more commit and three more reads. The count can be too high. It is too low only if the old server applies a write over two minutes late, after another of its key.
