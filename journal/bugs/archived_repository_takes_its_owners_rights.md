# An archived repository took its owners' rights

**How it showed.** The hub refused everybody's uploads to one repository. Its owner's token counted as read-only, and a member's as limited, in all their other repositories too.

**Found by.** A test of rights during a migration.

**Cause.** A sample took a 403 to an upload for the token's limit, without asking whether the operator was refused too.

**Fix.** It asks, as a trial does. A repository that refuses both counts only [where no other answers](archived_repositories_make_a_reader_a_writer.md).

**Test.** `a_repository_that_takes_nobodys_uploads_limits_no_token`.

**Cost.** One more request for each sampled repository in which a token only reads.
