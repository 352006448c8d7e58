# A link in place of the objects' directory made root clear any folder

It needed a hostile user who owns an embedded store, and an operator who runs a command on that store as root.

**How it showed.** That user made `objects` a link to a folder of root's, and held the lock on the `.staging` in it. While `sudo tessera backup take-over` waited, he put
his own `objects` back, with `.staging` as a link to a private folder of root's. The command deleted the folder in that, and only then failed.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [Root's care about links](root_gives_away_a_linked_folder.md) applied only to a bucket that another user owns. It followed a link to find that
owner, so it found root, and the folder was cleared by its path. The files beside the bucket had no such care at all.

**Fix.** Root becomes the owner of the data directory before it touches anything in it (`tessera/src/drop_privileges.rs`). That covers `serve`, `config`, `backup` and `etcd`.
If another user's link leads to the directory, root becomes that user. It keeps its own rights only for the configuration file, and for [some other files](root_follows_a_link_to_a_backup.md) that the operator has named.
A bucket can also be another user's without the data directory being so. So a `.staging` that is a link is always refused, and root always clears the folder that it has opened.

A directory of root's is still taken for root's own, even if others may write to it or to a folder above it. [SECURITY.md](../../SECURITY.md#what-is-outside-it) says so.

**Test.** `no_link_in_a_users_store_leads_root_to_a_file_of_its_own`, `a_users_link_to_a_store_of_roots_does_not_open_it` and
`root_backs_a_users_store_up_to_a_private_folder_and_restores_it_as_that_user`, which show something only when they are run as root.
`a_bucket_that_seems_to_be_our_own_does_not_have_a_linked_folder_cleared` is for the bucket.

**Cost.** A node that root starts in another user's directory has only that user's rights, also to ports. If it ran there before, the directory
needs one `chown -R`. Root needs `/proc` to open an embedded bucket.
