# A purge took an inline twin that a new branch had (partly open)

**How it showed.** While a purge searched the branches, another was made from an old commit that had the object's bytes inline, and the file was read there. The purge then got a 200, and took it.
Likewise if bytes that were only inline were uploaded as an object during their purge: both requests got a 200, and the object and the inline file were gone.

**Found by.** A tester of the core.

**Cause.** Only a commit made a purge [search again](unswitched_purge_takes_inline_file.md). And a file that was no object at first was purged without any condition.

**Fix.** A new branch counts as a commit of inline files of every size. A file that was no object is purged on condition of its root. If it has become one and has a twin, the purge counts
as earlier than that upload, and leaves it (`hub/src/twins.rs`, `models/twins.pml`).

Before the switch, a branch is recorded before it is sent and after it has landed, and a purge that began and ended between those two missed it. So a search first waits
for the writes that are on their way, as a switch does (`migration/src/under_way.rs`).

**What remains.** That wait ends after ten seconds, since the branch's gateway may be dead, and sooner if that gateway has given up. A branch that lands later still can be missed, if it is read
before its creation is acknowledged. Nothing can call back a request to the legacy hub, so only a purge that waited for ever would be safe. `known-issues/lost/purge_misses_stalled_branch.py` shows it, and is expected to fail.

**Test.** `a_purge_finds_a_twin_on_a_branch_that_is_made_after_its_search`, `a_purge_waits_for_a_branch_that_is_on_its_way` and `a_purge_spares_a_twin_whose_object_is_uploaded_after_its_search`.

**Cost.** A branch writes one more record. If branches are made for two minutes without a gap in which to search, the purge of an object of up to 10 MiB [gets a 503](inline_commits_starve_purge.md).
A purge makes one more read for each 100 other files. Before the switch, a search makes one more scan, and waits up to ten seconds for a forwarded write to a branch or tag. Not measured.

**Closed.** [A purge now waits for the switch](../purge-after-the-switch.md), and that script has gone.
