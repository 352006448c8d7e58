# Where a busy machine's round trips wait

## The questions

[The reference cluster is late](separate-machines.md), and a round trip there takes 3 to 5 ms when idle and 20 to 40 when busy. Loopback has no such queue, so one machine cannot tell us:

1. Where is that queue, and can the options of a socket keep it short? Six machines and a script answer that.
2. Which change of the product then brings the main job on time? Half of the reference cluster, at half of its load, gives each machine the same work.
3. At what load are the reference cluster and 264 machines within a point of nginx, and do the promises hold there under faults?
