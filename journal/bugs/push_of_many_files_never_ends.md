# `tessera push` of very many tiny files never landed

**How it showed.** On a busy machine, a push of 90,000 files of 200 bytes said again and again that the hub was silent for 30 s. With a longer timeout it landed in 52 s.

**Found by.** A tester of the clients.

**Cause.** A gateway says nothing while it makes a commit, and stops when its client hangs up. So each attempt began anew.

**Fix.** A commit gets one more stall timeout for each 5,000 files (`client/src/transport.rs`).

**Test.** `a_commit_of_many_files_may_take_longer_than_the_stall_timeout`.

**Cost.** A push of 100,000 files notices a frozen gateway after ten minutes, and not after 30 seconds. One of under 5,000 is as it was.
