# A list of refs that was stale or failing refused an honest commit

**How it showed.** A folder had been deleted, and the hub's list of refs still gave the head from before that. A commit of a file of the same name
got a 400. While that list failed, every commit got a 503.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** [Each commit had begun to read its head from that list](racing_push_deletes_a_folder.md), and asked for the branch alone only after a 412.

**Fix.** It also does so if the list fails, and before it refuses a commit for a clash. The head that it then takes is the commit's condition, so
a false second answer does no harm.

**Test.** `a_folder_that_only_a_stale_list_of_refs_leads_to_is_in_nobodys_way` and `a_commit_does_not_need_the_list_of_refs`.

**Cost.** One or two more requests for a commit that clashes. While the list fails, a commit takes 20 s, since the list is tried several times first.
