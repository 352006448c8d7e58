# After `migrate detach`, some names answered 500 for ever

**How it showed.** An operator backed out before `migrate start`, as the guide says. Each legacy repository that a gateway had seen was
still listed, and could not be read, deleted or made again.

**Found by.** The review of 89b5310.

**Cause.** `detach` removed the store's hub, and left the records that gave that hub authority.

**Fix.** It sets each such copy aside first, which frees its name. `migrate set-aside` and `drop` work in a store that has no hub, so the
space can be freed. We weighed dropping the copies at once. But a copy may hold the only bytes of a repository that the hub has lost.

At first this `drop` had code of its own, which forgot the copy's purges, so a purged file came back if the hub was attached again. Both kinds
of `drop` now share one function.

**Test.** `detaching_before_the_start_frees_the_hubs_names_and_destroys_nothing_unasked` and
`a_purge_outlives_a_copy_that_is_dropped_while_the_hub_is_detached`, in `lab/scenarios/tests/migration/attachment.rs`.

**Cost.** `detach` makes one transaction for each repository that was seen, one at a time. If it is interrupted, it can be run again. This
was not measured.
