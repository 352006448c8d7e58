# A user who can write to one of root's folders could lead root to another backup

**How it showed.** Root restored from a folder of its own, to whose parent the store's user could write through its group. That user kept swapping the folder for a link.
Within a hundred tries, root had restored a private backup of another store into that user's data directory.

**Found by.** An attack on the fix of `root_follows_a_link_to_a_backup`.

**Cause.** Root [used its own rights](root_follows_a_link_to_a_backup.md) if that user owned nothing on the way. It did not ask who could write there, and it followed the path again after it had looked.

**Fix.** Root also gives up its rights if that user may write to a folder on the way, through a group, an access control list, or the bits for everyone (`tessera/src/drop_privileges.rs`).
A sticky folder such as `/tmp` counts only if the next name is still free. What root has looked at can then not be changed by that user. The groups are those that `id` gives, and a user whom the system does not know may be in any.

Opening each step from the last would not be enough, since that user could rename another of root's folders to the name that the operator has given.

**Test.** `root_uses_its_own_rights_only_below_folders_that_the_user_cannot_change`, which shows something only when it is run as root.

**Cost.** A backup, key or token file below such a folder is used as that user, so one that only root may read must be moved. A group that only a service manager gives to that user is not seen.
