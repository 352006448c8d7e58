# A limited token committed with its first request

**Found by** a test of the second fixes to legacy rights.

**How it showed.** On a hub with pull requests, a token for one repository committed to a switched, public other, if that was the first that Tessera saw of it. Release 0.4 has this too.

**Cause.** A first use took leave to upload for the right to write.

**Fix.** In a public repository that has switched, a new token's first write waits for its examination.

**Test.** `leave_to_upload_to_a_public_repository_gives_a_limited_token_nothing`.

**Cost and what is left.** That first write takes several more requests to the hub. It was not timed.
