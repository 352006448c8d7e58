# `tessera pull` calls its command wrong when a file has become a folder (open)

**How it showed.** `weights` was pulled, and a commit then replaced it with `weights/1`. The same pull said "File exists" and exited with 2, which means that the command or a setting is wrong.
[The exit codes](../../docs/commands.md) give 5 for a conflict with the present state, and a link in the same place gets that. Nothing is lost, and the pull succeeds once the file has been removed.

**Found by.** A tester of the clients.

**Cause.** The old file is still there, so the folder cannot be made (`pull/destination.rs`). `Error::kind` in `crates/client` takes any error of the disk that it does not list for a wrong request.

**What was tried.** Nothing yet. The pull could report a conflict, and say what to remove.

**Test.** `known-issues/wrong/pull_blames_the_command.py`, which is expected to fail.

**Cost.** None.
