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

**Both ways out were looked at again.** To refuse every open range without a validator would also cover a version that Tessera never saw at that path. In a proxy, that refused `curl -C -` of a file that had never changed, which is the one resume that works today.

To serve the honest resume, a gateway must know which version the partial file holds, and the request has only an offset. A record of what that token or address last began does not say: another process may have begun it, [as a test showed](resume_after_a_restore_trusts_a_strangers_start.md).
Nor can a reply make the tools start again: after a 200, curl fails and wget appends. The same holds for `old_library_cannot_resume`, whose memo of a HEAD is shared by all processes with its token.
