# A push took its own notes for a checkpoint that was being written

**Found by.** A test of this round's fixes.

**How it showed.** With `HOME=/workspace`, `tessera push REPOSITORY /workspace` always exited with 5.

**Cause.** [The second walk](push_commits_half_a_checkpoint_of_many_folders.md) found the push's own `.cache/tessera/pushes`.

**Fix.** That folder is excluded, from the push too.

**Test.** `a_push_leaves_out_its_own_notes`.

**A second route.** The first fix resolved every link, and so missed a `.cache` in the folder that is a link to another volume. Each ancestor is now tried in turn.
