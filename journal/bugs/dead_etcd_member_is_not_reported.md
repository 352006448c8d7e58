# A dead etcd member was not reported

**How it showed.** A member was dead, and health, status and the alerts said nothing. A restart of a second member, as the guide
described for an upgrade, then stopped the store.

**Found by.** The review of 89b5310.

**Cause.** The inspection left out a member that did not answer.

**Fix.** A member that has been asked for ten seconds without answering is a problem of its group. Health, status and
`tessera_metadata_problems` show it, and nodes still start. The guide asks for a look at health before each restart.

**Test.** `a_dead_member_is_reported_until_it_is_back`.

**Cost.** `/health/cluster` answers 503, and `TesseraMetadataUnsound` fires, while a member is down or is being filled. Readiness
does not change.
