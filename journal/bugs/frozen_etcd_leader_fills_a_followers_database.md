# A frozen leader filled a follower's database

**Found by** a test that froze the leader's machine while etcd ran with TLS.

**How it showed.** The leader's guard froze while it gave a follower its turn to sync. That follower's database then grew with every sync, until the group refused all uploads with almost no records.

**Cause.** A turn asks for a snapshot, and drops it. While one is open, bbolt reuses no page. We relied on `grpc-timeout` to end it if the guard could not.
With TLS, etcd 3.4 serves gRPC through Go's `net/http`, where a write that waits for the client's window ignores that deadline.

**Fix.** With TLS, the guard asks through the member's JSON gateway, with the same deadline. The gateway is a gRPC client in etcd's own process, so it cancels the call in time whatever becomes of the guard.

**Options that we did not build.**

| Option | Why not |
|---|---|
| Each guard syncs its own member | Guards have no channel while etcd runs, so their turns would overlap. A guard that froze alone would do the same harm. |
| `Hash`, which also syncs first | It reads the whole database. |
| Cancel the call as it is sent | etcd may then not sync, and the guard cannot tell when the turn is over. |

**Test.** `a_member_with_tls_ends_the_snapshot_of_a_guard_that_froze`.

**Cost.** With TLS, the gateway must stay on, as it is by default, and each turn encodes the snapshot's first pieces as JSON. A frozen guard still keeps pages from reuse for 10 s.
