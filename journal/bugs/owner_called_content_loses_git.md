# An owner called `content` could not use git

**Found by.** A test of git and export.

**How it showed.** Every clone got a 400, before the switch and after.

**Cause.** `/content/NAME/info/refs` has the shape of a download of chunks, and git's requests are served only where no route matches.

**Fix.** That path has a route of its own, which leads to the same handler.

**Test.** `an_owner_may_be_called_like_a_route`, which failed before the fix.

**Cost.** None.
