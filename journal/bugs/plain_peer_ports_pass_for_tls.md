# The guard took a plain peer URL although it had TLS

**How it showed.** With `--tls-ca` and peer URLs that begin with `http://`, the group's records crossed the network in the clear, and the
peer port asked for no certificate.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Only the client URLs were compared with the TLS settings.

**Fix.** The guard refuses to start with such a peer URL.

**Test.** `with_tls_a_plain_peer_url_is_refused`.

**Cost.** A group that was set up so must be given `https://` peer URLs, with etcd's own `member update`, before its guards are upgraded.
