# The format level would have shut older disk servers out

**Found by.** A reading of the code, for the first upgrade of a store that has disk servers.

**How it showed.** It had not yet. The level rose when the last older node had stopped, and the metadata store then refuses an older disk server, which can make no mark and take no new volume.

**Cause.** Only nodes send heartbeats with their level.

**Fix.** A mark has the server's level. The store waits while a disk that is not silent, and has made a mark within the hour, lacks the newest.

**Test.** `a_disk_server_of_an_earlier_release_is_named_until_it_is_restarted_or_silent`.
