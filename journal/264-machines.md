# The main job on 264 machines

## The questions

A gateway of [the reference cluster](queues.md) is half busy at 12 Gb/s, and one crowded host there has a quarter of all resolves. Only a larger cluster could tell us:

1. Is the main job within a point of nginx at 30 Gb/s, or at any load?
2. Does passing over crowded hosts pay when there are many fronts?
3. Do the promises hold when several kinds of machine fail together, and does migration scale?

**The first is missed at every load,** by 1 to 3 points at 10 Gb/s and by 5 to 9 at 30. So we did not run 1,000 machines.

## The visit

There were 80 gateways, 20 of them fronts; 16 workers; four etcd groups; and two cells of 32 storage daemons, with one copy of each pack. Those 172 servers had two cores each, and the engines' disks were held to 100 MiB/s.
62 machines pulled, 12 pushed and 17 were the legacy hub. Each run lasted 20 s, on 60 GB or more, with cold caches and warm links. Traffic passed through tunnels on the machines' own cores, and the hosts took 7 to 11 of the gateways' 160 cores.

The build was `775196a0` with an early form of `af719ebd`, and with [changes a, b and e](queues.md#what-was-tried). It lacked the fewer round trips of a push.

| Gb/s | Whole files, % on time | Xet | nginx, after each | Gb/s on time | Pushes, the worse protocol | Migration, % of reads |
|---|---|---|---|---|---|---|
| 10 | 99.2, 99.3, 99.1 | 96.7, 97.7, 95.5 | 99.5, 99.0, 98.6 | 9.8, 9.9, 9.9 | 55, 74, 77 | 22.9, 21.9, 20.6 |
| 30 | 98.9, 97.6, 96.3 | 94.6, 92.8, 90.8 | 99.2, 99.2, 99.3 | 29.3, 28.6, 28.5 | 55, 52, 34 | 23.4, 23.0, 23.5 |
| 60 | 80.5 | 67.8 | 99.4 | 46.6 | 9 | 20.6 |

No answer was wrong. At 60 Gb/s, three pulls and three pushes were given up after 10 s. `020d30f` had had 62 and 79% at 20 Gb/s, but on 102 servers and with an easier benchmark, so that is no clean comparison.

### What each change gains

Pulls alone at 30 Gb/s, all of one estate. The numbers give the order of the runs.

| | On time, whole files / Xet | Late pulls | Of 8 MB or more | Fetched for each byte served |
|---|---|---|---|---|
| No change (6) | 98.7 / 93.1 | 135, of which 62 lost most at a keeper | 25 | 0.42 |
| No keeper for clients that cannot be redirected (3) | 98.6 / 94.7 | 113 | 16 | 0.44 |
| That, and steering counts stolen time (1, 4) | 98.2 / 94.3; 99.1 / 97.2 | 128; 63 | 16; 12 | 0.48; 0.46 |
| That, and the balancer passes over crowded hosts (2, 5) | 99.7 / 98.8; 99.1 / 98.1 | 25; 50 | 6; 3 | 0.47; 0.45 |

The last row needs a load balancer that asks `/health/prompt`, so it is partly a change of deployment and of the benchmark. nginx's balancer avoided the same machines.
Steering by stolen time again shows no gain of its own beyond the noise. It stays because the balancer's choice would otherwise be undone by a redirect, and because every published run had it.

### What is left

| Late pulls, by where they lost most | At 10 Gb/s, of 67 | At 30, of 483 |
|---|---|---|
| The check of an uncopied file | 16 | 63 |
| Waiting for its bytes from the legacy hub | 4 | 41 |
| Sending, and the network | 32 | 152 |
| The object store, and tables | 5 | 132 |
| All else, mostly metadata and tokens | 10 | 95 |
| nginx's late pulls, in all | 28 | 71 |

At 10 Gb/s sending costs us about what it costs nginx. **Half of the distance is migration's.** An Xet pull of an uncopied file gets nothing until the whole file has been read from the legacy hub and has its hash. For late pulls that mostly ran at 20 to 100 MB/s, and the allowance is 62.5 MB/s
for reading and sending together. So about 1% of Xet pulls are late at any load on this network. Reading such a file in several ranges at once is the next thing to try.
After that, hf_xet up to 1.2 should ask fronts for its reconstructions: it names no client, so the balancer gives those to gateways that are sending.

At 60 Gb/s the busiest gateway and etcd member used three quarters of their machines, which [then stop](queues.md#there-is-no-queue-the-machine-stops) for part of each tenth of a second. A resolve's metadata went from 29 to 132 ms at p99.

## Under faults

During a main job at 30 Gb/s, `torture load` ran beside it with 72 clients. Then, within seven seconds:

- a front, another gateway, a worker and a storage daemon were destroyed, which is 2.3% of the servers;
- an etcd member lost its power and its unsynced writes, and was started 30 s later;
- all storage daemons of one cell were cut off, for about 12 s.

| | |
|---|---|
| The main job | No wrong answer. 61.5 / 50.8% on time. 929 of 3,766 pulls waited over 2 s, and one 25.5 s. **Four pulls and a push were given up after 30 s.** |
| The history, with its audit after the legacy hub was turned off | 82,944 operations and 44 switches. **Every promise was kept.** |
| The migration | All 2,307 repositories switched, the giant's 791 among them. |
| `migrate verify` | It read 563 GB back in 6 min 13 s, and released the hub. |

With one copy, half of all packs were out of reach during the cut, so those waits are expected. Why some lasted twice as long as the cut, we did not trace.

The first check of the history reported five requests that had failed with no fault to excuse them. Our list of faults had ended the loss of the gateways at the load's nominal end, although they never came back.
Each of the five was sent by its client to a destroyed gateway in the seconds after that. We corrected the list, and checked the same history again.
A second reader later checked the kept history with both lists. They differ in that one time, by 11 s, and it excuses only those five. Each waited 3 s for a connection to a destroyed gateway that no redirect had named:
three began there, and two were uploads whose client had chosen it for their second half.

Two things make this weaker than a torture run on one machine. The audit ran on warm caches. And **no collection finished:** the load gives one 60 s, and one that we began afterwards, on 143 GB in 22,401 packs, had swept nothing
when we ended it after 200 s. It reported no error. So this history says nothing of sweeps.
That build scanned its 4,096 partitions few at a time, so it was probably slow and not stuck. `ef2ce29d` overlaps them, and collected about 30 GB on an idle reference cluster in 18 s. Beside an unlimited migration, it had not finished after 50.
The benchmark's own `verify` failed too, only because ours replaced it.

## Migration

Before each run, the switched part of the estate is migrated with no limit. These times include the last file and the last switch.

| Workers | Gb/s | Median for each worker |
|---|---|---|
| 4, on two reference clusters | 2.0 to 3.2, in seven runs | 0.65 |
| 16 | 8.2 to 10.5, in six | 0.61 |

That is 0.94 of linear, against a target of 0.85, but between sets of machines that differ by more than that. Under the load of 60 Gb/s, the 16 copied 12.4. At these rates 400 Gb/s would take 500 to 650 such workers.
