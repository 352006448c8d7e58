# A commit for the legacy hub held up to 600 MiB, and was charged for 16

**How it showed.** By reading. Before the switch a commit may carry 256 MiB of inline files.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Only those that wait in memory while the commit arrives were charged. The legacy hub takes a commit as one request, for
which all are read back and written as base64.

**Fix.** Both copies are charged before the request is built.

**Test.** `the_request_that_a_commit_becomes_for_the_legacy_hub_is_charged`.

**Cost.** Before the switch, a commit gets a 413 if its inline files have more than about a fifth of `request_memory`. With the
default of 2 GiB, every commit that was allowed still is.
