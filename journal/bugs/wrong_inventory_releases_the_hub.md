# An incomplete inventory releases the hub (open)

**How it showed.** The operator's token was an ordinary user's, and the inventory named only what that token could list. `verify` released the hub, which had another private repository.

**Found by.** Reading, and then a script.

**Cause.** An inventory counts as whole if it is as long as the listing.

**Fix.** None is possible. A hub that has only those repositories gives the same answers.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
