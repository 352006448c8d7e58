# A removed guest committed by spending his rate limit

**Found by** a test of the second fixes to legacy rights.

**How it showed.** A writer by appeal was removed on the hub, and refused a read here. Once the hub answered him with 429s, his commit was taken for the rest of the grace.

**Cause.** A refusal ended only the yes to that same access, and any error revived the other.

**Fix.** A refusal to read ends the yes to write too.

**Test.** `a_guest_who_is_refused_a_read_cannot_write_by_a_rate_limit`.

**Cost and what is left.** Another gateway, which has not seen the refusal, keeps its yes for the grace.
