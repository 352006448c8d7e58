# A lock that others polled for could not be released

**Found by.** A test of the fixes to buckets, with real clients and a real MinIO.

**How it showed.** Before the freeze, a deletion with `If-Match` got a 409 after 19 s while 24 clients tried its key with `If-None-Match`.

**Cause.** A conditional deletion needs an instant at which no other write of its key is noted. Each poll was noted before it was judged.

**Fix.** A PUT with `If-None-Match` is judged before it is noted too. A refusal is a read, and counts if the repository is not yet frozen afterwards. One that passes costs a second HEAD.

**Test.** `a_poll_for_a_lock_takes_no_turn`.

**What remains.** Plain writes of a key that never pause can still hold back its conditional deletion.
