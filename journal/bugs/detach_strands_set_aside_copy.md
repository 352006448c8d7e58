# `detach --unverified` left a copy that nothing could reach

**How it showed.** The legacy hub lost its disk, so a whole copy was set aside. The hub then went for good, and `migrate detach --unverified` succeeded.
The copy had the only bytes of an acknowledged file. It read 404, no command could list or salvage it, and its name was free.

**Found by.** A tester of the operator's tools.

**Cause.** The command looked for repositories that had not switched, and a copy that is set aside has only a tombstone under its name.

**Fix.** It is refused while any copy is set aside, other than one that a rename has left, and names one (`migration/src/attachment.rs`).

**Test.** `a_hub_is_not_detached_while_a_copy_is_set_aside` in `lab/scenarios/tests/migration/attachment.rs`.

**Cost.** If the hub is gone, `salvage` and `drop` [need `--hub-is-gone`](empty_stand_in_ends_tokens.md). Until then the nodes keep their `--legacy`.
