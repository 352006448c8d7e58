# Following the advice of `detach --unverified` revoked users' tokens

**How it showed.** A repository had been renamed, everything had switched, and the legacy hub went for good. `detach --unverified` was refused because of the old name's copy,
and advised an empty hub. That hub denied the tokens that were used meanwhile, so they were revoked.

**Found by.** An attack on the fix of [`detach_strands_set_aside_copy`](detach_strands_set_aside_copy.md).

**Cause.** Every copy that was set aside counted, and the advice left the tokens out.

**Fix.** A copy does not count if its repository has switched under another name with all its commits (`migration/src/rename.rs`). For any other, the refusal and the manual say to keep clients away first.

**What remains.** `salvage` and `drop` still need a hub, and a stand-in still ends each token that it is asked about. The script `empty_stand_in_ends_tokens` shows that. To let them go without a hub has not been tried.

**Test.** `the_old_copy_of_a_renamed_repository_does_not_keep_a_hub_attached` in `lab/scenarios/tests/migration/attachment.rs`.

**Cost.** The old name's copy stays after the detach, as it does after `verify`.
