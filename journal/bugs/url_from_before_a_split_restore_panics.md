# A URL from before a split restore made a gateway panic

**Found by.** A test of the operator's tools, on `673b733c`.

**How it showed.** The URL of a repository that the backup lacked hit the assertion that no read spans partitions.

**Cause.** The URL carries the repository's id and its name, which were read together. The split had moved the name.

**Fix.** A name in another partition cannot be that repository's, so it is not read.

**Test.** `the_url_of_a_repository_that_a_split_restore_has_forgotten_is_not_found`.

An upload URL of a split store, used after an unsplit backup was restored, was a lead of the same kind. It gets a 403 on `673b733c` too.
