# The first start never tried the hub

**How it showed.** `migrate start` went on, and everything switched, on a hub whose reads lag. The manual says that it is refused.

**Found by.** A test of rights during a migration.

**Cause.** The hub was tried only when some request needed a probe.

**Fix.** The first start tries a hub that has not passed yet. [That had been built and undone](../trying-the-hub.md), for two reasons, which are now met. A hub that holds or fails commits is tried for only 20 s, and the start then goes on with a warning in the log. And a list of refs that contradicts the branch before any write is not taken for lag, since each switch refuses such a list by itself.

**Test.** `the_first_start_tries_a_hub_that_nothing_has_probed`.

**What failed.** At first an error in the trial failed the start, which stopped the test of a hub that fails a tenth of its requests. Such a hub could also have shown a flaw twice by chance. So a flaw in which a failure has a part must now show eight times.

**Cost.** The first start takes 13 more requests.

**What remains.** Between the cut-in and the start, a writer's `paths-info` still meets a hub that hides the parent before the operator does. A head is not yet confirmed by git.
