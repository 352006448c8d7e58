# A restore undid a pause that no cell had logged

**How it showed.** `migrate pause` was given while no cell took writes. A restore of an earlier backup let the migration run on, and a switch is final.

**Found by.** A script that attacked [the log of orders](restore_undoes_a_pause.md).

**Cause.** The pause was acknowledged without its entry, and clocks decided which entries were newer than the backup.

**Fix.** A restore pauses every migration that has begun and has not passed `verify`. `markers/orders/` and its use of clocks are gone.

`migrate resume` ends that pause. So does a `migrate start` that leaves no order to switch from before the restore, so the steps that the guide gave until now still work.
A pause that the operator gave is never ended in that way.

**Not chosen.** To refuse a pause that no cell takes: an outage is just when an operator needs one.

**Test.** `a_restore_lets_no_switch_go_ahead_until_it_is_ordered_again` in `lab/scenarios/tests/migration/forgotten.rs`.
