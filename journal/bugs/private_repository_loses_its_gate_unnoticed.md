# A private repository lost its gate unnoticed

**How it showed.** A repository that was gated and still private switched without a word. When its owner published it, anybody could download it.

**Found by.** A test of rights during a migration.

**Cause.** A gate was an obstacle only in a public repository.

**Fix.** Every gate blocks the switch until it is waived. `verify` names that of a private repository that has switched already, until it is waived too.

**Test.** `the_gate_of_a_private_repository_is_named_until_it_is_waived`.
