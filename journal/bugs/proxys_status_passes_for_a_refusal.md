# `tessera push` called its command wrong although its commit had landed

**How it showed.** A proxy passed a commit on, and then answered with 499, 520 or 524. The push exited with 2, which says that the command is wrong.

**Found by.** A tester of the clients.

**Cause.** The client took every status that it did not know for a refusal.

**Fix.** 499, and 520 and above, count as a lost answer, as 502 does (`client/src/error.rs`). So the push looks for its commit before it sends another.

**Test.** `a_proxy_that_gives_a_commit_up_has_not_refused_it`.

**Cost.** A proxy that gives one of these for good is tried several times before the command fails.
