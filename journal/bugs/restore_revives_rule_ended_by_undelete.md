# A restore brought back a rule for pruning that an undelete had ended

**How it showed.** A repository was deleted and undeleted, and then given a milder rule. After a restore the old rule purged its new checkpoints.

**Found by.** A test of the operator's tools.

**Cause.** An undelete drops the rule, and logged nothing. The new rule then had none to replace.

**Fix.** An undelete logs the rule's end before it names the repository.

**Test.** `a_restore_brings_back_no_rule_for_pruning_that_an_undelete_has_ended`.

**Cost.** One more entry in the cells for such an undelete.
