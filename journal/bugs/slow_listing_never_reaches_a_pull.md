# `tessera pull` never got the listing of a large repository that had not switched

**How it showed.** The legacy hub's tree had 40 pages, of a second each. Every attempt of the pull ended with "the hub was silent for 30s".

**Found by.** A tester of the clients.

**Cause.** A gateway reads all the hub's pages before it sends its first, and stops when its client hangs up.

**Fix.** The client waits twice as long for a listing after each stall, up to eight times its timeout (`client/src/hub.rs`). A tree that takes over four minutes still needs `--stall-timeout`.

**Test.** `a_listing_that_stalls_is_waited_for_longer_each_time`.

**Cost.** If the hub falls silent just as a listing begins, ten attempts take half an hour, where they took five minutes.
