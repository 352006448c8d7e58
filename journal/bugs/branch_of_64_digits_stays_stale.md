# A branch of 64 hex digits never changed for huggingface_hub

**How it showed.** From 2.8 on, a snapshot of such a branch lacked its small files, and never showed a later commit. There was no error.

**Found by.** A trial of newer clients.

**Cause.** Those releases take the name for a commit in git's SHA-256 format. Our rule for names knew only ids of 40 digits.

**Fix.** A new branch or tag may not have such a name, before the switch or after (`RefName::check`). One that exists is still served, since other clients read it correctly,
and so does this library if the revision is written `refs/heads/NAME`.

**Test.** `a_ref_cannot_shadow_a_commit_or_another_ref` in `crates/catalog/src/name.rs`.

**Cost.** A program that names branches by a SHA-256 must add a prefix.
