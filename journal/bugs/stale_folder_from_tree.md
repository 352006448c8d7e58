# A failed listing let `snapshot_download` return an older folder

**How it showed.** Release 2.9 was asked for a new commit in a folder that held the one before. `/tree/` got a 503, and it returned the
folder as a success. Likewise its `resolve_revision` gave the cached commit for the default branch.

**Found by.** The review of 89b5310.

**Cause.** Only `/revision/` was guarded. That release lists `/tree/` too, and for a commit it asks nothing else. For the default branch it
asks the repository's own route.

**Fix.** For releases after 1.23, a failure of those two routes is disguised in the same way. Earlier ones fail by themselves, and keep the
clear message.

**Test.** `no_release_hides_a_failed_listing_behind_a_folder_of_an_older_commit` and
`the_default_branch_is_not_resolved_from_a_cache_when_a_gateway_fails` in `lab/scenarios/tests/clients/stale.rs`.

**Cost.** In those releases a listing that fails raises `JSONDecodeError`, and a later page that got a 503 is no longer asked for again. The
gateway has by then usually waited two minutes itself.
