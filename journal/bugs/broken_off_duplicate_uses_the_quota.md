# A duplicate that was broken off kept its room for days

**How it showed.** A client hung up during a duplicate. Its owner had no repository, and the same command was then refused by the
quota.

**Found by.** The review of 89b5310.

**Cause.** The nameless copy was abandoned after an error, but not when its request was dropped or its node died.

**Fix.** A dropped request abandons its copy. A copy that is being filled renews its record every ten seconds, and a count leaves
out one that has not been renewed for a minute.

**Test.** `a_duplicate_whose_client_hangs_up_gives_its_room_back` and `a_duplicate_whose_node_has_died_takes_no_room`.

**Cost.** One write every ten seconds during a duplicate. If a gateway sleeps for over a minute and then finishes a copy, a count
that was made meanwhile has missed it until the next.
