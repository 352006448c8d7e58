# Short pulls on separate machines

## The questions

Half of the late pulls [on 264 machines](264-machines.md) were of under 8 MB, and the median one was about 20 ms over. On loopback a round trip is free, so one machine cannot tell us these:

1. What does each of these gain: keeping an old hf_xet's short pulls at the front, prefetching, a lane of their own for requests' reads, asking all three etcd members, and options of the socket?
2. What happens on etcd's machines in the seventh second after a follower freezes?
3. How do `020d30f`, the start of this work and its end compare on one set of machines?

About 100 machines, with two fifths of the 264's load, are the fewest that have several fronts, two etcd groups and two cells. Then, on 264:

4. Is the main job at 30 Gb/s within a point of nginx? If not, at what load is it?
5. Do the promises hold there under faults, beside a collection that sweeps?
