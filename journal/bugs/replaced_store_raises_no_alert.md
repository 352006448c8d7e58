# A replaced store raised no alert

**How it showed.** After a restore had taken its cells over, a node answered every request with a 503, and no metric changed.

**Found by.** The review of 89b5310.

**Cause.** The refusal was wrapped around the counting. Nor did any metric say that a node was not ready, so a load balancer that heeded the
probe would have hidden the outage anyway.

**Fix.** The refusal is made inside the counting (`tessera/src/node/services.rs`). The gauge `tessera_node_unready` follows the node's objection,
whatever its reason, and has an alert and a runbook.

**Test.** `a_replaced_node_shows_in_its_metrics_and_counts_what_it_refuses` in `lab/scenarios/tests/ownership/replaced.rs`.

**Cost.** None.
