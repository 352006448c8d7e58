# The main job on separate machines

## The questions

On one machine of 32 cores, a cluster is 55 to 63% on time at 20 Gb/s, and 88 to 90% when bulk requests to a cell are held back. The processors are the limit there: the nodes, etcd, Ceph,
the load and the legacy hub share them, Ceph's threads queue, and every GET takes 100 ms whatever its size. That machine therefore cannot tell us these:

1. When the engines have cores of their own, and slow disks, what makes a pull late? The reference cluster is the smallest that answers this.
2. Does a frozen etcd member still cost pulls, now that a read needs only two?
3. Does the distance from nginx grow with the number of machines? That needs the 264 on which `020d30f` was measured.
