# A program with a trace id of its own could delete only one repository

**Found by.** A test of [the guard against a proxy's repeats](nginx_repeats_a_deletion.md).

**Cause.** Any `X-Amzn-Trace-Id` was taken for the library's, and the body, which names the repository, was no part of a request's identity.

**Fix.** Only a UUID counts, and the body is hashed with it.

**Test.** The end of `a_deletion_that_a_proxy_repeats_does_not_take_a_later_push`.

**What remains.** A program that sends the very same request twice in ten minutes, under one UUID of its own, gets a 503 the second time.
