# A block misses an object that is fetched by git's older protocol

**How it showed.** It did not. A hub that speaks only that protocol, and serves any object by its id, would send a blocked file that no ref reaches.

**Found by.** A reading of the code. The dumb protocol's `objects/` was found while fixing it.

**Cause.** A gateway learns what an id holds by fetching it in version 2, and took a failure of that for an absence.

**Fix.** While any file is withheld, a fetch in the older protocol may want only what the hub shows to be a commit, and `objects/` is refused. The protocol is read from the body, since a client chooses the header.
To refuse all of that protocol's fetches would have stopped every clone from such a hub.

**Test.** `a_block_holds_on_a_hub_that_speaks_only_gits_older_protocol`.

**Cost.** While a file is blocked, a partial clone from such a hub cannot fetch its blobs.
