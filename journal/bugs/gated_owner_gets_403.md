# An owner was told of her own gate when a deletion overtook her write

**How it showed.** A gated repository was deleted on the legacy hub while a gateway asked whether its owner may write. She got a 403 about
the gate, and not a 404.

**Found by.** The review of 89b5310.

**Cause.** The hub's refusal was taken for the gate's, although it refuses everything about a repository that it no longer has.

**Fix.** That refusal is now confirmed as a refusal to write already was: the hub must still have the same incarnation.

**Test.** `an_owner_is_not_told_of_her_own_gate_when_her_repository_is_deleted`.

**Cost.** One more request to the hub for each legacy token that a gate refuses. It was not measured.
