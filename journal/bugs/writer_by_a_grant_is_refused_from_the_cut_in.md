# A writer by a grant was refused from the cut-in on

**How it showed.** A reading member whom the hub lets write in one repository got a 403 for every commit, long before any switch.

**Found by.** A test of rights during a migration.

**Cause.** The hub was asked only about writes that the token's record allowed.

**Fix.** It is asked about the others too, unless the operator has limited the token or its user, or the hub calls the token read-only. It must allow both an upload and a `preupload`, since the first alone may be meant for a pull request. A yes is noted like a guest's, and blocks the switch by name.

**Test.** `a_writer_by_a_grant_commits_and_blocks_the_switch`.

**Cost.** A write beyond a token's role takes one read of metadata and up to three requests before it is refused. A writer who makes no write through a gateway before the switch is still not known.
