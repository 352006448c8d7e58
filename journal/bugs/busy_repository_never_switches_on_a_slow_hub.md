# A busy repository never switched on a slow hub

**Found by.** A tester of the last round, with one writer, one reader and a hub that takes 1.2 s for each request.

**How it showed.** Reads waited eight seconds again and again, and the switch never came.

**Cause.** A seal gets at most eight seconds, since a client's HEAD allows ten. A seal that finds a new commit makes about nine requests in a row, and one that finds none makes four. Each break let the waiting writer in, so every seal found a new commit.

**Fix.** Once the patience has stopped doubling, the worker holds writes between seals too, with the record that already held passed writes for a marker. It does so for three seals in a row, and a write waits for at most 48 s. Only timers changed, so no model did.

**Test.** `migration::switch::writes_are_held_for_as_long_as_the_worker_needs`.

**Cost.** A write to a repository whose seal has been broken three times makes one more metadata read. If its worker dies during a hold, it waits for up to 25 s.

**Since then.** That was not enough for six committers, or for a slower hub. [Quiet seals](../quiet-seals.md) now come before the doubling, and have replaced this test.
