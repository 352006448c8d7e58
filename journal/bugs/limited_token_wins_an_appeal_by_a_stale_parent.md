# A limited token wrote to a public repository by an appeal

**Found by** a test of the second fixes to legacy rights.

**How it showed.** A token for one repository committed to a public other, and read it once it was hidden. The hub let anybody upload for pull requests, and checked a commit's parent before the right.

**Cause.** Leave to upload was distrusted only beyond the user's role, and a 412 passed for a right.

**Fix.** No appeal is won in a repository that is public on the hub, since no answer there shows a right.

**Test.** `leave_to_upload_to_a_public_repository_gives_a_limited_token_nothing`.

**Cost and what is left.** A limited token that is first seen after the switch cannot write to a public repository until the operator states its limit, as in 0.4. `verify` does not name it.
