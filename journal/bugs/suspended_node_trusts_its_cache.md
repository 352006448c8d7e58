# A gateway whose machine was suspended trusts what it read before

**How it showed.** While a gateway's machine was suspended, a file was purged and a token revoked through another. For a second or two after waking, it served that file and obeyed that token.

**Found by.** A tester of the core.

**Cause.** Those seconds were counted on the steady clock, which stands still during a suspension.

**Fix.** They are counted on the wall clock too, and whichever has run further is believed (`Stopwatch` in `runtime/src/clock.rs`).

A pause that stops every clock of a machine [cannot be seen](../../docs/reference/promises.md#what-no-server-can-do).
A root that another gateway hands over was at first dated by the steady clock alone, so one that arrived at the very moment of a suspension was trusted for the rest of its second. It now has both clocks too (`peers/src/steering/probe.rs`).

**Test.** `a_node_that_was_suspended_notices_a_revocation_at_once` in `crates/accounts/tests/access.rs`, and `a_handover_that_has_waited_through_a_suspension_is_over`.

**Cost.** A wall clock that jumps forward costs one more read for each token and file in use.
