# A hub's outage refused public reads with a token

**How it showed.** Past the grace, the refs, commits and `paths-info` of a public repository got a 503 if the client sent its legacy token.

**Found by.** A test of the fixes to legacy tokens' rights.

**Cause.** These routes failed when the token could not be confirmed, although they did not need it.

**Fix.** They go on without the token if anybody may read the repository.

**Test.** `tokens_outlast_a_silent_hub_only_for_the_grace`.

**Cost.** Such a request still waits about ten seconds for the hub first.
