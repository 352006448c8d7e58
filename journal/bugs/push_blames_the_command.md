# `tessera push` calls its command wrong after its commit has landed (open)

**How it showed.** A proxy passed a commit on, and answered with 499, 520 or 524, as some do when they lose the hub's answer. The push exited with 2, which means that the command
or a setting is wrong. Its file was on the branch. [The client's page](../../docs/client.md#push) says that it looks for a commit whose answer is lost, and after a 504 it did.

**Found by.** A tester of the clients.

**Cause.** `Error::kind` in `crates/client` knows only 408, 429, 500 and 502 to 504 as passing failures, and takes any status that it does not list for a wrong request.
A push looks for its commit only after a passing failure (`push/commit.rs`).

**What was tried.** Nothing yet. The client could treat 499, and the 5xx that it does not know, like a 504.

**Test.** `known-issues/wrong/push_blames_the_command.py`, which is expected to fail.

**Cost.** None.
