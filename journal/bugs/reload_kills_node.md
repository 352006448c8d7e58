# A reload killed a node without TLS

**How it showed.** `systemctl reload tessera` ended a node behind a proxy at once, and broke every transfer through it.

**Found by.** The review of 89b5310.

**Cause.** A node listened for SIGHUP only if it had a certificate to load again.

**Fix.** Every node listens for it, before it opens its engines (`tessera/src/node/tls.rs`). One without a certificate logs that there is
nothing to reload.

**Test.** `sighup_does_not_end_a_node_that_has_no_certificate` in `lab/scenarios/tests/operations/serving.rs`.

**Cost.** A node that was started in a terminal outlives that terminal.
