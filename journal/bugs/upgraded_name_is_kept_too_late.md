# A stranger could still get what the operator made under 0.1 (partly open)

**How it showed.** The operator made the private `internal/weights` under 0.1. After the upgrade, Eve registered `internal` on the legacy hub. She read that repository after either of these:

1. She moved an old repository of her own under the name.
2. She made a new repository there, and the operator ran `token create internal`.

**Found by.** A tester of the fixes.

**Cause.** Such a name was [kept only when a token first came with it](upgrade_keeps_no_name.md), and only if the hub listed no older repository there. 1: a repository keeps its date when it is moved.
2: `token create` came first, found a repository of the hub's under the name, and shared it.

**Fix.** Each node that has a legacy hub keeps all such names when it starts, in the background (`migration/src/reserve_names.rs`). `token create` and `tessera org` apply the same rule, and go by the catalog if the hub is down.

**What remains.** If the repository is moved before any node of this release has settled the name, Eve gets the operator's, as she would have under version 0.1. The hub's listing then shows what it shows for an owner who had
the name and that repository all along, and for whom the operator made one more. To keep every such name would lock those owners out.

**Test.** `nor_to_one_who_moves_an_older_repository_there_once_a_node_has_started` and `nor_to_one_who_has_made_a_repository_there_when_the_name_gets_a_token`. The script `upgraded_name_is_kept_too_late` shows what remains, and is expected to fail.

**Cost.** At its start such a node scans the repositories' records, and makes a few reads for each owner of one that was made here. For each name that is unsettled it reads every token too, and again every 30 s while the hub is down.
With 200 such names and 3,000 tokens, that took 6.4 s.
An import needs `--same-accounts` for a name that has been kept, as it does if this release made the repository.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
