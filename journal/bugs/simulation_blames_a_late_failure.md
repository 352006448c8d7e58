# The simulation blamed a write for a fault that it had dealt itself

**How it showed.** In one schedule of `mistakes`, a purge's call was failed and its node frozen. The faults then ended, the node woke and
returned that failure, and the checker called it a broken promise.

**Found by.** The simulation.

**Cause.** The checker excused a failure only if faults were still going on when the request ended. The forgotten node of that story is the
one client that outlasts them.

**Fix.** A write's failure is also excused if a fault made one of its own node's calls fail while it ran. A stall or a freeze alone is no excuse. Such a write is left open, as it is
during faults. No seed, limit or workload has changed.

**Test.** None of its own: this is the checker's mistake, and the product's answer was right.

**Cost.** None.
