# Before the switch, inline files were not held to the quota (partly open)

**How it showed.** An account that was counted at twice its quota went on committing new inline files through a gateway, and the import stored them all.

**Found by.** A tester of the operator's tools.

**Cause.** A forwarded commit asked for room only for the purged files that it brought back.

**Fix.** It asks for room for all its inline files (`hub/src/forwarded/writes.rs`). Those that our copy has need none.

**What remains.** Such a file counts only once it has been copied, as does any that is [only on the legacy hub](../../docs/quotas.md#what-counts). So an account with some room left can go on making commits
that each fit it, until the next import.

**What was tried.** A gateway gave the inline files their roots as soon as the legacy hub had made the commit. The script then held, but eight commits at once still put 40 MB under a quota of 10.
And those roots are newer than their commit, so after any purge they looked like [files that had returned](returned_file_is_missing_from_snapshots.md): an upload by release 2.9 that changed nothing
made a commit, five times of five. It was undone. To store them before the commit is forwarded has not been tried: a commit that is then refused would keep its room.

**Test.** `inline_files_need_room_in_the_quota_before_the_switch_too` in `lab/scenarios/tests/migration/commits.rs`. `known-issues/security/unswitched_inline_files_escape_the_quota.py` shows what remains, and is expected to fail.

**Cost.** An account without room cannot commit again an inline file that is only on the legacy hub, until it has been copied. That was already so for large files.
