# curl joined a partial file from the legacy hub to a newer version

**How it showed.** curl began a file on the legacy hub, or under another `User-Agent`. The path was overwritten, and `curl -C -` through a
gateway exited with 0 and a mixture.

**Found by.** The review of 89b5310.

**Cause.** The guard knew only what gateways had handed out to the tools that they recognise.

**Fix.** An open range from curl or wget is also refused if any ancestor of the commit has other content at that path, purged or not
(`hub/src/overwritten.rs`). The record of downloads stays, since it covers a ref that was moved and a repository that was made again. A tool
that resumes under an unknown name still cannot be told from an honest reader of ranges.

**Test.** `curl_cannot_continue_an_earlier_version_that_it_got_elsewhere` in `lab/scenarios/tests/clients/overwrites.rs`, before and after
the switch.

**Cost.** The first resume of an unchanged path reads every commit of the branch, and before the switch each of those is a request to the
legacy hub. A node makes at most 16 such reads at once, and remembers the answer for that commit. An honest `curl -r N-` is now refused on
every path that was overwritten. Not measured.
