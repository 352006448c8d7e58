# `migrate resume` revived an order to switch that had been called off

**Found by.** A reading of the manual.

**How it showed.** After a restore, a repository that had since been given `--no-switch` switched for good, unless the operator repeated that order before resuming.

**Cause.** The order was only in the metadata.

**Fix.** Each such order is logged in the cells, with the date of the orders that it made. That date now only rises. A restore repeats those that are later than its backup's.

**Test.** `a_restore_repeats_an_order_not_to_switch_unless_its_backup_has_a_later_one`.

**Rejected.** To let `resume` only copy would stall every honest restore during a migration, and break the guide's steps.

**What remains.** Orders from before level six are not logged, so the restore still pauses and says so.
