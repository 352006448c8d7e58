# While users keep the legacy hub slow, no repository switches for a long time

**How it showed.** `a_migration_without_faults_shows_clients_no_error` failed with "there were no switches", on seed 2049465264 at a load of 150 to 200 on 32 cores. No promise was broken.
Nearly all repositories switched within seconds once the clients had stopped.

**Found by.** That test.

**Cause.** Workers [give way to users](../legacy-load.md). Whenever forwarded reads take over twice their best time, each node halves its window of requests, until all nodes together (if there are at most 32) keep one request with the hub for half of the time
(`legacy/src/window.rs`, `migration/src/work/slowdown.rs`). They do that whoever has made the hub slow, and what counts as its best time takes ten minutes to double. All of a node's jobs share its window in turn, so none ends early.

To see that, the test was run with that seed on one core, beside two busy loops. Each node's window stood at its least, a sixth, in most readings. No commit was imported in the first 20 seconds of load, no seal was broken, and no job failed.
That run passed narrowly, with one switch that counted. When the clients stopped, the windows opened, and the other twelve repositories switched in five seconds.

The script shows that the window is the cause, and not the hub's speed or the lack of cores. Its hub takes 100 ms for every request, and users never stop reading.

| The hub | Window at the end | Twelve small repositories had switched after |
|---|---|---|
| was as slow from the start | 85 requests | 11 s |
| was quick for the first three seconds | half a request | 269 s, and none after 30 s |

So it is a delay, and the migration ends although users never pause.

**The options.** A gateway cannot tell a hub that is slow whatever it is sent from one that is at its limit, except by changing what it sends.

- A larger least window takes from users just when the hub is overloaded. One whole request for each node would be 64 times as much on 32 nodes, and yet only twice as much on one.
- Serving the oldest job first would bring the first switch sooner at no cost to the hub. But one repository with a long history would then hold up every other account.
- A hub that stays slow under the least window can count as normal. We had first rejected this: workers might press it until it was twice as slow again, and so on.

**Fix.** The third, with two bounds on that ratchet. Twenty reports of slowness in a row are enough to halve any window to its least. If users' reads are still slow then, their median counts as usual,
but only up to `--legacy-tolerated-latency` (250 ms), and only for 600 rounds, which is two minutes on a small store. Workers then stand back again, to see whether that helps by now.
So by default workers never press a hub that was once quick beyond 515 ms. Beside one that is slower than that by itself they still crawl, until the operator raises the limit.
The tolerated time is kept apart from the lowest median, since one lucky median would otherwise undo it.

**Test.** `workers_go_on_beside_a_hub_that_is_slow_however_little_they_ask` is the script's story, and demands that all twelve switch. It took 16 s in all, with the making of the repositories, on a busy machine.
Two tests in `slowdown.rs` show that the tolerance ends and keeps to its limit, and that a queue of the workers' own making is never tolerated.
