# Under a kept name, a reading role and a removal limited nobody

**How it showed.** The operator had made `acme/m`, and the legacy hub had a younger organisation `acme`. `org add acme bob --role read --same-accounts` and `org remove acme bob` succeeded, and Bob still wrote in the hub's `acme/h`.

**Found by.** A tester of the fix that [keeps such names at the start](upgraded_name_is_kept_too_late.md), which made it likelier.

**Cause.** For a kept name the flag was dropped without a word, and a local account was made. Its roles bind no legacy token.

**Fix.** That command is refused if either name is kept and has no account. It says how to make one, as the hub's or as ours. At first only a node with the hub refused, as another tester found.
If the operator makes it as ours, it is another account than the hub's of that name, and its roles say nothing about that one.

**Test.** `a_role_under_a_kept_name_waits_for_the_operators_word_and_then_binds` and `a_node_without_the_hub_gives_no_role_under_a_kept_name`.

**Cost.** One more command for such a name.
