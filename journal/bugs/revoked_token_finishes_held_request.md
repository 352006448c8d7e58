# A revoked token finished the requests that it had begun

**How it showed.** A user sent the heads of four requests, lost her token, and then sent their bodies. She read, overwrote, published and
deleted.

**Found by.** The review of 89b5310.

**Cause.** A caller's rights were read once, when the head arrived.

**Fix.** Each door in `access.rs` reads the caller's rights again, unless they are the very ones that the node still has cached. A commit
passes a door again before it stores anything, and a long upload ends with its user's role as well as with its token.

**Test.** `a_request_that_was_held_open_is_judged_when_it_ends` holds eight kinds of request.

**Cost.** One look-up in memory at each door. It was not measured.
