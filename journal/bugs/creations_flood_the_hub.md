# Each creation made the legacy hub list a thousand repositories

**How it showed.** From `migrate start` until the workers' first listing had ended, nine creations a second made reads of the hub wait for
up to a minute.

**Found by.** The review of 89b5310.

**Cause.** Each creation read the first page of all repositories, to find some on which to try the operator's token, and then all of its
owner's.

**Fix.** A node keeps each of those lists for `--legacy-token-lifetime`, and all creations wait for one reading (`recent_lists.rs`). The
token is still tried afresh for each creation, on repositories that are seen to be still there. If they are not, or if the list would refuse
the creation, it is read again, at most twice a second. An owner's list is forgotten if the token fails its trial.

**Test.** `creations_share_the_hubs_lists_and_still_try_the_token_afresh`, in `lab/scenarios/tests/migration/vacancy.rs`.

**Cost.** A creation makes up to two more small requests in place of two listings. An owner's list may be 30 s old, whereas the workers'
listing, which takes its place later, is older still. This was not measured.
