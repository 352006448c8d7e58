# A disk server that was shut out counted as up

**How it showed.** In a rolling upgrade, an older disk server was paused for 25 s, and the format level rose without it. It came back unable to use etcd, but was listed as up, with no volume short. When one other machine was lost, repair and uploads stopped.

**Found by.** A test of the upgrade, with the real programs of both releases.

**Cause.** The worker took any disk that answered for up. This one could read no record, and so obey no seal.

**Fix.** At level six, a disk whose last mark came from an older release is silent, and the worker logs why. Its volumes show as short, and move after `repair_after`. A restart on the new release brings it back.

**Test.** `a_disk_server_that_the_format_level_has_shut_out_is_silent_until_it_is_upgraded` in `crates/repair/tests/repair/evidence.rs`.

**Cost.** If an older worker was the last to write an upgraded disk's record, that disk can be silent until its next mark, a minute at most.
