# One other writer to a branch makes `tessera push` fail

**Closed.** [A push depends only on its own paths](../rebased-commits.md). The rest of this page is from while it was open.

**How it showed.** Another client committed its own file in a loop. The push lost ten races, and ended after a minute with "the branch has moved".

**Found by.** A tester of the clients.

**Cause.** Every attempt names the head as its parent, and on such a branch that has always moved by the time that the commit arrives.

**What was tried.** In 1034b6a3 a push that had lost four races was sent once more with no parent. That ended the starvation, and was undone. An attack held that attempt in a balancer, and it landed
over the next push, which had been acknowledged. A failure that loses nothing is better. A true fix needs a condition on the push's own paths, which the protocol does not have.

**Cost.** None.
