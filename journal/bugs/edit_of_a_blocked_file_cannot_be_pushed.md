# The edit that mended a blocked file could not be pushed

**How it showed.** The refusal advised `--no-thin`, which git ignores over HTTP.

**Found by.** A test of git against the API.

**Cause.** Git sent the file as a delta of the blocked version.

**Fix.** The server advertises `no-thin`. Thin packs are still taken, since a client may have heard the old hub's advertisement.

**Test.** `the_edit_that_takes_a_secret_out_of_a_blocked_file_can_be_pushed`, `a_thin_pack_is_taken_though_git_is_asked_for_none`.

**Cost.** A push sends the first version of each changed file and folder whole. Asking for that only after a purge or a block was weighed, but one block anywhere in a store would turn it on for good.
