# One stale list left a recovered branch behind

**How it showed.** One list of refs was stale during `migrate recover`. The copy's `main` stayed at the older commit, the newer one got a `legacy-` branch, and `verify` released the hub.

**Found by.** A tester of the operator's tools.

**Cause.** A ref was recovered before a second route had confirmed it. The next try took it for one that a user had written.

**Fix.** The second route is asked first. If both are stale, the newer commit is still kept on a branch of its own, which `verify` names, as for any write that comes late.

**Test.** `one_stale_list_of_refs_leaves_no_recovered_branch_behind`.

**Cost.** A recovery makes one more request for each ref.
