# Large commits of files of many sizes starved a small object's purge

**How it showed.** Six clients kept committing 600 new inline files of 40 sizes, each to a branch of its own. The purge of an object of 100 kB got a 503 after two minutes.
With files of one size it took five seconds. At 4669671, before purges waited for claims, it succeeded. Nothing is lost, and the purge can be sent again.

**Found by.** An attack on the fix of `claims_starve_a_purge`.

**Cause.** The purge of an object that could have an inline twin is made on condition that no inline file of its size was added since it searched the branches (`hub/src/twins.rs`).
A commit with over 32 sizes counts as one of every size. The purge [waits for claims](claims_starve_a_purge.md) after its search, and so for the very commits that make it search again.

**Fix.** The purge keeps its place among the claims from one try to the next (`store/src/commit_priority.rs`). Once it has waited its turn, each search is followed at once by its transaction.
No model changed, since `claim.pml` lets a purge overrule a claim at any moment. Commits that come faster than it can search [still outrun it](inline_commits_starve_purge.md).

**Test.** `a_purge_ends_although_each_commit_that_it_waits_for_breaks_its_fence` in `crates/catalog/tests/catalog/commits.rs`, in virtual time. The script depended on its machine:
on a busy one it held before the fix too.

**Cost.** Under such a load a purge searches the branches without a pause until it wins. Not measured.
