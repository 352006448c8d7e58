# Under a quota, a large copy can outlast its client (open)

**How it showed.** Before the freeze, boto3 gave up after 60 s on a single CopyObject that the old server would have made in a second.

**Found by.** An attack on a recent fix.

**Cause.** [The quota's rule](rotated_checkpoints_escape_the_quota.md) sends such a copy's bytes through the gateway.

**Fix.** None was tried. We kept that rule, since without it a quota has no effect. A copy in parts works. Left to try: let the old server copy, and give the new key our file in a transaction that holds its root.

**Test.** The script of this name, in `lab/scenarios/known-issues/`.

**Cost.** None.
