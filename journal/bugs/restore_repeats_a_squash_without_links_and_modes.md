# A repeated squash dropped links and modes

**Found by.** A test of our own fix for [squashes in restores](restore_undoes_a_squash.md).

**How it showed.** In the backup, the head was a commit by 0.3 on a migrated history, which git had not asked for yet. After the restore, links were plain files, and submodules were gone.

**Cause.** Only git's tree has those. A user's squash makes the head's twin first, and the restore's did not.

**Fix.** It does, if the store has never migrated or `verify` has fetched all true objects. Otherwise a twin could take the place of those, and a restore cannot ask the hub. So the branch then keeps its history, and its repository is made private.

**Test.** `a_head_without_git_objects_is_squashed_again_only_with_its_twin`.

**Cost.** None.
