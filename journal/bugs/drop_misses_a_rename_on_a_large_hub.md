# `migrate drop` searched only 10,000 repositories for a copy's new name

**How it showed.** If the repository had moved to another owner and its old name was in use again, a drop lost the copy's purges, messages and acknowledged commits.

**Found by.** Reading.

**Cause.** It shared its search with requests that a client waits for.

**Fix.** It reads the whole listing until two passes agree, and refuses if they never do. Two nearly equal searches became one.

**Test.** `a_drop_finds_the_new_name_however_long_the_listing_is`.

**Cost.** A drop of a repository that is really gone lists the hub twice.
