# Following the advice of `detach --unverified` revoked users' tokens

**How it showed.** A repository had been renamed, everything had switched, and the legacy hub went for good. `detach --unverified` was refused because of the old name's copy,
and advised an empty hub. That hub denied the tokens that were used meanwhile, so they were revoked.

**Found by.** An attack on the fix of [`detach_strands_set_aside_copy`](detach_strands_set_aside_copy.md).

**Cause.** Every copy that was set aside counted, and the advice left the tokens out.

**Fix.** A copy does not count if its repository has switched under another name with all its commits (`migration/src/rename.rs`). For any other, `salvage` and `drop` take
`--hub-is-gone`, and then count the hub's silence as a denial. So nothing need stand in for it. Silence alone is not enough, since a hub that is only down may show the repository again.

**Test.** `the_old_copy_of_a_renamed_repository_does_not_keep_a_hub_attached`, `copies_are_salvaged_and_dropped_without_a_hub_that_is_gone` and
`a_hub_that_answers_is_not_taken_for_gone` in `lab/scenarios/tests/migration/attachment.rs`.

**Cost.** The old name's copy stays after the detach, as it does after `verify`. A hub that is gone cannot show an owner's older repository, so a token that came after the loss
needs a known id or `import-tokens --same-accounts`. An empty hub that is put at the address all the same still ends the tokens that it denies.
