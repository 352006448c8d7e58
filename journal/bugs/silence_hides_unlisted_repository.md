# A silent hub was taken to lack a repository that it had not listed

**How it showed.** In the simulation's `lies` story, the hub left a repository out of the workers' listing. A gateway then froze for 4.6 s
while it asked about that repository, and answered a commit with a 404.

**Found by.** The simulation.

**Cause.** Once a listing had ended, a name with no record was taken to be free if the hub answered nothing for two seconds, or refused two
connections. That rested on a clock, and on one listing. A creation could take the name in the same way, and an old name lost its redirect.

**Fix.** Until `verify` has passed, only the hub's own denial frees a name. After that the grounds are those of `verify`, and the hub is merely
given a chance to object. We weighed believing silence once every known repository has switched, but the hidden one is not among those.

**Test.** `a_silent_hub_is_not_taken_to_lack_a_repository_that_it_did_not_list`.

**Cost.** While the hub is down and `verify` has not passed, creations and requests for names that have not switched get a 503, including the
old names and other spellings of repositories that have. If the hub is gone for good, `migrate detach --unverified` and a restart without
`--legacy` end that. This was not measured.
