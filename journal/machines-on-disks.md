# Own disks on separate machines

## The questions

On one machine, [pulls wait for etcd's syncs](main-job-on-disks.md), probably because etcd and the packs share one disk. And every process there shares one set of processors, and a round trip costs nothing.
So that machine cannot answer these:

1. With etcd on disks of its own, is the design on time at 12 Gb/s on 37 servers, and which step of the ladder is dearest? About 75 machines answer that.
2. Does the distance from nginx grow with the number of machines, at the same load for each server? That needs about 260.
