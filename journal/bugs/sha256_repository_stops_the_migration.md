# One repository in git's SHA-256 format stopped every migration

**Found by** reading what newer clients accept, and then lengthening one repository's ids in a proxy.

**How it showed.** `migrate plan` and `migrate start` failed for all repositories, with advice to try again. Reads of that repository were held until they timed out.

**Cause.** An id that did not have 40 digits counted as a garbled answer, and one such line failed the whole page of the listing.

**Fix.** The listing gives such a repository only by its name, as it does one whose name cannot be served. Not every listing shows ids, which the first fix overlooked. So a record that came from such a listing is taken back by its first job, unless refs were ever imported into it. `verify` names it as `sha256-format`, whose waiver leaves it behind. Gateways pass its reads and git on, as they do a space's.

Cutting the ids to 40 digits was considered, since git takes any unique prefix. But its blobs' ids have 64 digits too, and such an ETag is how a large file is told from an inline one.

**Left.** A request with a body is refused in words, since the gateway has read the body by the time that it learns the format. That covers commits, `paths-info` and git-lfs.

**Test.** `git_objects::a_repository_in_the_sha256_format_is_read_and_named_and_stops_no_other`.

**The first script no longer applies.** It lengthens every id of one repository, in all answers. The laboratory's hub now gives new repositories the same first commit, so the script also spoils the ordinary one.
It holds if it lengthens only the commit that they do not share.
