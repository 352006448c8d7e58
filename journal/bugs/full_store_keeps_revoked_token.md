# With the metadata full, a revocation was dropped

**How it showed.** While etcd was at its quota, a token that the hub had revoked went on reading private files.

**Found by.** The review of 89b5310.

**Cause.** The hub's no counted only once it was stored, and a failure to store it was taken for silence.

**Fix.** A node applies whatever the hub takes away in its own memory first, be that the token or one role. It counts until the record has
been checked again. A node that restarts finds the record old, and asks.

**Test.** `a_revocation_counts_although_it_cannot_be_recorded`.

**Cost.** One more read of a token's record each time that it is examined. It was not measured.
