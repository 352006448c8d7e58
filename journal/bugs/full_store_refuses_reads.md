# With the metadata full, downloads from the legacy hub got a 507

**How it showed.** An etcd group reached its quota. Every download from a repository that was not enrolled yet failed, and so did private ones with a new token.

**Found by.** The review of 89b5310.

**Cause.** A gateway stores a record when it first sees either, and failed the read if it could not.

**Fix.** A read goes to the hub under a stand-in for the record, and its answer counts if the name still has no record afterwards. The download's URL
carries the name and the hub's id, so that it opens no later repository of that name. The gateway stores the real records as soon as there is room, each in its turn.
A new token is given no rights of ours and may not write, so the hub judges its reads in each repository that has not switched. A refusal would record no more than
an answer does, and nothing is acknowledged, so the switch and its model are as they were.

**Test.** `downloads_go_on_from_a_repository_and_with_a_token_that_are_new`, `a_url_from_a_time_without_room_does_not_open_the_names_next_repository`
and `a_repository_that_was_read_gets_its_record_even_if_another_cannot`.

**Cost.** A download ticket has one more field at its end. Such reads cost more requests to the hub, which were not measured, and are not offered Xet. A new
token still gets a 507 for a listing and for a private repository that has switched, since a right that cannot be recorded could not be taken away. So does
a repository that we know under another name. If the gateway dies before there is room, the repository is found only by the hub's listing or its next use.
