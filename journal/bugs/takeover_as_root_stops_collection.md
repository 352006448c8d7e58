# A takeover that was run as root stopped collection

**How it showed.** `take-over` was run as root on an embedded store whose node runs as another user. It made the folder `deletions`, in which the
node could then write no entry, so every collection failed.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** What a command made in the objects' directory belonged to whoever ran it.

**Fix.** A process of root's gives each folder and file that it makes there to the directory's owner. That covers every command. A store that is already in this
state needs one `chown -R`. `gc status` names the cause, and `TesseraCollectionNotFinishing` is raised.

**Test.** `what_root_stores_in_another_users_folder_belongs_to_that_user`. It shows something only when it is run as root.

**Cost.** None for any other user.
