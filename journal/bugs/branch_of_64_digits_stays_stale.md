# A branch of 64 hex digits never changed for huggingface_hub

**How it showed.** From 2.8 on, a snapshot of such a branch lacked its small files, and never showed a later commit. There was no error.

**Found by.** A trial of newer clients.

**Cause.** Those releases take the name for a commit in git's SHA-256 format. Our rule for names knew only ids of 40 digits.

**Fix.** A new branch or tag may not have such a name, before the switch or after (`RefName::check`). One that exists is still served, since other clients read it correctly,
and so does this library if the revision is written `refs/heads/NAME`.
Under the bare name, those releases get a 400 that says so, for a file's HEAD and for a listing of the whole tree (`gateway/src/compat/long_names.rs`). A cache that is stale already sends no request, and must be deleted.

**Test.** `a_ref_cannot_shadow_a_commit_or_another_ref` in `crates/catalog/src/name.rs`, and `a_release_that_takes_a_branch_for_a_commit_is_told_how_to_name_it`, which failed before that refusal.

**Cost.** A program that names branches by a SHA-256 must add a prefix.
