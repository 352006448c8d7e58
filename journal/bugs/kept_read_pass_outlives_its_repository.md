# A library's read pass outlives its repository (open, in a narrower form)

**How it showed.** A repository was deleted and put back from a duplicate. Each further Xet download of the same commit, in a process that had downloaded from it before, got a 403.
That was seen with huggingface_hub 1.8, 2.5 and 2.9. Releases 0.36 and 1.23 were served.

**Found by.** A tester of the clients.

**Cause.** Those releases keep the pass of each URL until it expires, and a pass is for one incarnation. The URL named only the commit, and a duplicate has the same commits.

**Fix.** In part. The URL that `resolve` gives now names the incarnation too (`gateway/src/api/resolve.rs`).

**What remains, and why.** The newest releases make that URL themselves if they have a listing of the commit, as in `snapshot_download`. To honour the old pass there would let it open a repository for which it was
not issued. A short stated expiry has not been tried: every long download would have to renew its pass, and could fail at that. Start the process again.

**Test.** `one_process_goes_on_downloading_from_a_repository_that_was_put_back` in `lab/scenarios/tests/clients/operations.rs`.
What remains is shown by `lab/scenarios/known-issues/stuck/kept_read_pass_outlives_its_repository.py`, which is expected to fail.

**Cost.** None.
