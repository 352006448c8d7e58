# A stranger who could upload for pull requests could send chunks

**Found by.** A reading of the known issues.

**How it showed.** On a hub that judges a write only at its commit, anybody got a token to write chunks to a public repository, at its owner's cost.

**Cause.** Leave to upload and a `preupload` were taken for the right to write.

**Fix.** A write beyond a token's role also needs an impossible commit in that token's name to be refused for its parent or its files.

**Test.** `a_stranger_who_may_upload_for_pull_requests_sends_no_chunks_and_commits_nothing`.

**What remains.** A hub that has failed its test is sent no such commit. There the hole stays until the switch, and no appeal to write is won after it.
