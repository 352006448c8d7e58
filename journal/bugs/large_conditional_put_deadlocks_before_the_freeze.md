# A large conditional PUT waited for its own lock

**Found by.** A test of the fixes to buckets, with real clients and a real MinIO.

**How it showed.** Before the freeze, each conditional PUT of over 1 MiB got a 409 after 19 s.

**Cause.** The relay opens a long PUT while its body arrives, and MinIO locks the key at the start of a conditional one. The gateway's HEAD, by which it judges the condition, waited for that lock.

**Fix.** A long PUT is judged before it is opened. Once it is noted, a listing, which takes no lock, shows whether the key of an `If-Match` is still there. MinIO judges the rest.

**Test.** `long_conditional_puts_are_judged`.

**What remains.** No listing shows a hidden key, so a long `If-Match` PUT of one can succeed if it is deleted between the HEAD and the opening.
