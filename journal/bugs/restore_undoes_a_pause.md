# A restore undid `migrate pause` and `--no-switch`

**How it showed.** A migration was started, backed up, and then paused or told not to switch. After a restore it ran again, with the order to switch, which is final.

**Found by.** A reading of what a restore forgets. The test below reproduced it.

**Cause.** The operator's orders were only in the metadata.

**Fix.** A pause, a resumption and [each later `--no-switch`](repeated_no_switch_is_not_logged.md) are logged in the cells, for hubs and buckets alike. A restore pauses a migration that was held back after its last recorded order, and says so (`admin/src/order_log.rs`).
To repeat the orders themselves would take a transaction for each, and a restore can be killed between two.

**What remains.** An order stands even if no cell takes it, since a failing cell is a reason to pause. Its node keeps trying (`a_pause_that_no_cell_took_is_logged_once_one_does`), so it is forgotten only if that node stops first. So is one from a node whose clock is behind the backup's last order.

**Test.** `a_restore_lets_no_switch_go_ahead_that_was_stopped_since` in `lab/scenarios/tests/migration/forgotten.rs`.

**Cost.** Those orders wait up to ten seconds for frozen cells. After such a restore, the operator must run `migrate resume`.

That log has since been [replaced by a rule](restore_forgets_an_unlogged_pause.md).
