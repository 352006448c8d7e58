# A rebased commit overlooks a change that was reverted (open)

**How it showed.** One commit changed `b`, and the next put it back. A commit of `a` and `b` with an earlier parent and `rebase` then landed, where the documents promise a 412. It replaced only bytes that its sender had seen.

**Found by.** A check of every promise.

**Cause.** [The design](../rebased-commits.md) compares all paths at the parent and the head, but follows only one through the commits between.

**Fix.** None was tried. To follow every path takes paths times commits in reads, which before the switch are requests to the hub. Left to try: after the switch, compare each commit's tree with its parent's.

**Test.** The script of this name, in `lab/scenarios/known-issues/`.

**Cost.** None.
