# A link made root give any folder to the node's user

**How it showed.** The user who owns an embedded store made `objects/deletions` a link to a folder of root's. After `sudo tessera backup take-over`, that user owned
the folder. With `.staging` as the link, the folders in it would have been deleted too.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Root [gave each folder to the owner](takeover_as_root_stops_collection.md) by a path that followed links.

**Fix.** Root refuses a link to a folder that is not that user's already, and gives a folder away only if that user owns its parent (`objects/src/file_ownership.rs`).
That user could still hold the lock on `.staging`, and swap it for a link while root waited. So root clears the folder that it has opened, and not its path.

**Test.** `a_link_in_another_users_folder_does_not_make_root_give_away_what_it_leads_to` and
`a_link_that_is_made_while_root_waits_for_its_turn_does_not_have_what_it_leads_to_cleared`. They show something only when they are run as root.

**Cost.** None for any other user. Root needs `/proc` to open another user's bucket.
