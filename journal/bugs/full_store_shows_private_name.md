# A full store showed that a private name exists

**How it showed.** While the metadata was full, a stranger's batch, Xet token, list of large files or new branch got a 507 for a private legacy repository that had no record. A name
that was not in use got a 401.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Those routes record a repository before they judge the caller, and only a name that exists needs room.

**Fix.** When there is no room for the record, the caller is judged by what it would have said. Only someone who may read the repository is told of the lack of room.

**Test.** `no_refusal_for_lack_of_room_shows_that_a_private_name_exists`.

**Cost.** Up to two more requests to the hub for each such refusal.
