# Root followed a user's link on the way to a backup, and could not read its own keys

**How it showed.** A store's user made `backups` in the data directory a link to a private folder of root's. `sudo tessera backup create DATA/backups/tuesday`
then overwrote root's file of that name. And a node that root started in that directory could not read a TLS key or a token that only root may read.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** After [becoming that user](linked_bucket_has_root_clear_a_folder.md), root took its rights back for a backup wherever that lay, and for no secret.

**Fix.** One rule covers backups, the node's certificate and key, and its token files (`at_named_path`). Root uses its own rights unless that user owns something on the way to the file, or [can write there](root_races_a_shared_folder.md).
A command that ends for want of a permission says as which user it ran.

**Test.** `a_users_link_on_the_way_to_a_backup_leads_root_to_no_file_of_its_own` and `a_node_that_root_starts_reads_roots_secrets_unless_a_user_has_linked_them`,
which show something only when they are run as root.

**Cost.** A backup in one of that user's folders is written and read as that user. Ports, and the certificates for etcd and S3, must still be open to that user.
