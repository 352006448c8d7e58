# A Ceph that is really full gives no 507, and no room can be made in it (open)

**How it showed.** Ceph's full ratio was lowered until its three storage daemons were full. An upload was held for 120 s and then got a 503, where P42 and the
runbook promise a 507. Collections freed nothing of a purged file: beside that upload they ended with exit 0, and without it they had not ended after 80 s.
Reads, purges, small commits and a node's restart went on working, and nothing was lost.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The laboratory's Ceph does not refuse a write when it is full, but holds it. So a node sees only timeouts, also for the logs that a collection
writes before it deletes. A bucket that has reached its *quota* does refuse, and is handled as promised, which the recorder's act `full` checks.

**Fix.** None is possible through S3, which is all that a node has. Each half fails for its own reason:

- *Making room.* Only a `DELETE` frees anything, and one that was sent to such a Ceph by hand was held like any write. So keeping a large object to delete at need does not help either.
- *The 507.* A Ceph that is full answers reads and holds writes. So does one that has too few daemons up to write, and there the true answer is the 503, since a retry will succeed.
- *Stopping short.* A node would have to know how much room is left. S3 does not say, and our own count cannot, since other buckets share the disks and a lost disk shrinks them.
  A limit that the operator states would work, and a bucket's quota is that limit.

Give each bucket a quota well below Ceph's full ratio. Leave a wide margin: each S3 gateway counts by itself, and three together took over twice the quota.

**Test.** `known-issues/stuck/full_ceph_frees_nothing.py`, which is expected to fail.

**Cost.** None.
