# Processes that shared a token shared its listing (partly open)

**Found by.** Reading the code.

**How it showed.** A cleanup listed the large files. A trainer with the same token committed an old checkpoint as `best`, and listed too. The cleanup's purge then took `best`.

**Cause.** A purge was judged by its token's last listing.

**Fix.** A listing's first page hands its client a cookie with the heads of the refs, and a purge that shows it is judged from those (`compat/listed_refs.rs`). huggingface_hub keeps cookies for as long as its process lives.

**Rejected.** A record for each process would grow without bound, and push other tokens out of each object's record. To refuse every purge whose token has listed again since would refuse honest ones in a busy repository.

**Test.** `a_purge_is_judged_by_its_own_processs_listing`. `known_issue_a_shared_token_shares_its_listing` now has nine refs.

**Cost.** A first page reads the name and the refs once more, and sets up to 470 bytes of cookie.

**What is left.** The token's listing still decides for a client without cookies or that has since listed another repository, in a repository with over eight refs, in a bucket, and before the switch.
