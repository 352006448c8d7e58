# An undelete let in a token that had never been tried there

**How it showed.** The hub refused a token in one of an owner's repositories, and its `whoami` did not say so. Gateways first saw the token while that repository was deleted, after its switch.
The operator undeleted it, and the token overwrote a file.

**Found by.** A test of undeletes and rights.

**Cause.** A token's late trials skipped deleted repositories, and also struck them from its list of untried ones. An undelete tries no token.

**Fix.** A deleted repository is tried for as long as it can be undeleted. If that shows too little, the token's record names it as untried. The result decides nothing about the owner's other repositories, and fails no `verify`.
Trying tokens in the undelete would not do, since the hub may be off by then.

**Test.** `an_undelete_lets_in_only_the_tokens_that_the_hub_let_in`, and `a_repository_that_is_deleted_on_both_sides_keeps_a_later_token_out_of_it_alone`.

**Cost.** A round of trials reads the metadata once more for each of the owner's migrated names that is deleted or renamed, and asks the hub about each that is still in its grace.
One that is deleted on the hub too counts among a later token's 256 untried repositories until the collector clears it. Beyond those, the token stays untried under that owner.

**What 0.2 deleted.** Its trials are not repeated, and the hub may be off. A deletion's mark now says that tokens go on being tried. Without that word, if a token of the owner's was first seen after the deletion, the repository comes back with an empty list of grants.
That goes by two nodes' clocks, and misses a token whose trials were under way at the deletion. The marks of 0.3 look like those of 0.2, and are doubted too. The test is `an_undelete_of_what_an_earlier_release_deleted_lets_in_only_granted_tokens`.

**Since then.** No clock can show that a token's trials had ended, so all of the owner's legacy tokens are doubted there. That test now demands it of the earlier token too.
