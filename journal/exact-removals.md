# A removal is exact, and shows

Four bugs had one shape: a removal took more than its user had seen, or less than they believed, and nothing said so. The options below were weighed by reading the code, and only the chosen ones were built.

## A pruned file

A prune made room, and the commit then looked whole without its weights.

| Option | Verdict |
|---|---|
| Refuse every read of such a commit | No. Its card and its configuration are still wanted, and a history must be browsable. |
| List every absent file, purged ones too | No. Who purges a file by its hash asks that it vanish, also from the head, where each later download of the branch would fail. |
| A table of pruned files beside the tombstones | No. An upload and a later purge would both have to clear it, and a purge's transaction has no room for another write for each file. |
| **A field in the tombstone** | **Chosen.** It comes and goes with the tombstone. A purge by hash overwrites it, which gives the owner a way to hide the file. |

The download gets a 404 with the code `Pruned`. `EntryNotFound` would have been a wrong answer: libraries take it for a file that the revision never had, remember that, and go on without it.
The status was 410 at first. But libraries go by the code, so that gained nothing, and it broke the scripts that expect the 404 of release 0.3.

We had earlier left a late tag alone, because to refuse it "would take a walk of its tree, and would also forbid tagging a commit from which a secret was purged". The field ends the second objection.
The tag's transaction could have depended on the record that every purge rewrites, but steady purges would then starve the tag of a large tree. So prunes have a record of their own, and a repository without one walks nothing.
A branch is not refused. It fails as loudly as its commit, and is how an owner gets to a version without the file.

Older tombstones do not say what made them. The audit log has the hashes, but under names that may have changed. So a prune restates the old tombstones of the files that it would itself have taken.
One of those may have been purged by its hash. Its path and hash are then listed again in old commits, and its bytes are not served. A second purge hides it for good.

## A squash

| Option | Verdict |
|---|---|
| Delete the dropped commits | No. `--keep-days` promises them to the owner, and a tag may still reach some. |
| Mark each commit at the squash | No. It takes many transactions, and a tag that is deleted later would leave its commits public. |
| Show strangers only what refs reach, everywhere | No. Pinned commits of deleted branches are promised to outlast a migration, and every pull by id would need a search. |
| **Work out the dropped commits, and cache them under one record's version** | **Chosen.** A squash makes that record, and new and deleted refs then rewrite it. |

A pull names a commit's id for each file, so the record is read in the same call as the repository's name. Without it nothing more happens.
The head that was squashed is hidden too, although its files are those of the new commit, since its history has the old messages and ids. So a stranger's pull that spans a squash fails, and must be run again.
No new record says which head a squash replaced: it is the deleted head with the squash's tree. So one new squash also covers those of earlier releases.

## A cleanup

A purge must not take what a commit or a tag has named since its listing, even if no head has it any more.

| Option | Verdict |
|---|---|
| Each root counts the commits and tags that have named it | No, though it was the plan. A commit may have 100,000 files and a transaction 500 writes, so the counts rise before the commit lands. A listing in between sees the new count beside an unused file. And 1,000 tags of 10,000 files would be ten million writes. |
| Compare the index of where each file was last added | No. It has the same gap, and tags do not write it. |
| Number the listings, and have each commit carry the number | No. The commit must depend on that number, so steady listings would starve a large one. |
| Compare dates | No. The promise would rest on two gateways' clocks. |
| **Record the heads at the listing, and search what came after them** | **Chosen.** Commits never change, so the heads say exactly which are later. |

Commits and tags write nothing for it, so it also covers those of an older node, and those that the legacy hub made before the switch. A listing of an unswitched repository now asks the hub for its refs and no more, where it used to look at up to 64 trees.
The heads of deleted and squashed branches count too. The listing reads them before the refs, and the purge after, and `models/cleanup.pml` shows that each order is needed.

A commit names what it has and its parent lacks at that path. So a commit to the card, or a squash, does not hold up the purge of a file that was already there.
The heads are kept for each token and not for each object, or every listing would rewrite every object's record. Each object still records which tokens were shown it, since a secret that is pushed after a listing must go at once.
A token whose listing an earlier release answered has no heads, so everything counts as new until it lists again.
