# A squash needed a legacy hub that never had git

**Found by.** A test of the fix for [squashes that dropped links](squash_of_an_older_commit_drops_links_and_modes.md), which caused it.

**How it showed.** With the hub down between the switch and `verify`, a squash hung for 20 s and got a 409. So did a first clone.

**Cause.** Before it made twins, the gateway asked the hub for git's objects, although the switch had found that it has no git.

**Fix.** Imports record whether they have found the hub with git, or without. If none has found any, a hub that does not answer in two seconds is not waited for. One that answers is still asked, since a single false denial must not cause twins.

**Test.** `a_hub_that_never_had_git_is_not_needed_for_a_squash_or_a_clone`.

**Cost.** One write for each worker, and one more request before a history's first twins.
