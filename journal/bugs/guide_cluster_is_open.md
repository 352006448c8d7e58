# The guide's cluster was open to its network

**Found by** a reading of the manual against the threat model.

**How it showed.** The guide ran etcd on plain HTTP, where anyone could read the signing secret, and its disks and nodes without TLS. Nothing warned of that at a start.
Even with TLS, guards told each other in plain text where their logs end. A false report can start a member that has forgotten writes.

**Fix.**

- The guide makes an authority and a certificate with `openssl`, and uses TLS on all its ports.
- A node, a disk server, a guard and the commands that open a store refuse etcd's `http://` URLs off loopback. A disk server also refuses to listen there without TLS. `TESSERA_PLAIN_TEXT=true` allows both (`tessera/src/settings/plain_text.rs`).
  It is a variable too, since 0.4 refuses a flag or a key that it does not know.
- With TLS, guards show each other their members' certificates (`etcd-guard/src/channel.rs`). They fall back on plain text only with that same setting, since otherwise anyone could make them.

**Not chosen.** An authority that `init` makes would be a feature, and `openssl` does it in two lines. The rule leaves out clients' addresses, which often lie behind a proxy, and S3 endpoints, whose requests are signed.

**Tests.** `disks/guide.rs` follows the page, and has `plain_text_off_loopback_takes_a_setting`. The guards' is `with_tls_guards_talk_only_with_those_that_have_a_certificate`.

**Cost.** A cluster without TLS needs the variable before its upgrade. With TLS, a new guard and an older one do not hear each other, which matters only if two members stop together during the upgrade.
A waiting guard makes about ten handshakes a second. What TLS costs the guide's cluster was not measured: the laboratory's benchmarks set the variable.
