# Root's `etcd vouch` and `etcd create` followed a link

**How it showed.** A member's folder belonged to another user, who had made `new-group` a link to a file of root's. Root ran `tessera etcd create`, which overwrote that file.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** `Disk::mark` opens its file by name, and follows links. `vouch` uses it too.

**Fix.** Root [becomes the folder's owner](linked_bucket_has_root_clear_a_folder.md) first, so a link leads it nowhere that this user could not go.

**Test.** `no_link_in_a_members_folder_leads_root_to_a_file_of_its_own`, which shows something only when it is run as root.

**Cost.** None beyond that fix's.
