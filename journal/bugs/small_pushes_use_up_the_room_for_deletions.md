# Small pushes used up the room for deletions

**Found by.** A test of this round's fixes.

**How it showed.** An account that filled its allowance for history by git was then refused `git rm` and renames too.

**Cause.** [Every small push](history_allowance_refuses_a_deletion_by_git.md) counted as a possible removal, and with git-lfs nearly every push is small.

**Fix.** A push that brings a file's content or pointer, or only empty commits, is an addition, whatever its size.

**Test.** The scenario of the allowance in `store/quotas.rs` now also has a small addition by git refused.
