# The guard passed a flag that etcd 3.7 has dropped

**Found by** a reading of etcd's source. Its changelog for 3.7 confirms that all experimental flags are gone.

**How it would show.** etcd 3.7 would end at once under the guard, which always passed `--experimental-compaction-batch-limit`.

**Fix.** Before each start, the guard asks etcd for its version. From 3.7 on, it passes `--compaction-batch-limit`.

**Test.** `each_release_gets_the_flag_by_a_name_that_it_knows`. No etcd 3.7 was at hand, so that release has still never run under the guard.
