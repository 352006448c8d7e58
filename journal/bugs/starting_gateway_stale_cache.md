# A starting gateway let huggingface_hub return its stale file

**How it showed.** A gateway was restarted while its object store was away. It had taken its port and answered nothing, so the library
returned an older file.

**Found by.** The review of 89b5310.

**Cause.** Connections waited in the kernel until the engines had been opened.

**Fix.** A node accepts clients' connections at once, and holds their requests behind the guard until it is ready
(`tessera/src/node/starting.rs`).

**Test.** `a_head_is_answered_in_time_while_a_node_starts` in `lab/scenarios/tests/clients/stale.rs`.

**Cost.** Every request passes through one more router. Not measured.
