# The second key, and other holes of own disks

## Logs and backups

Deleting a pack took the second key, but removing a backup or an entry of a log did not, since gateways remove some markers. So a stolen gateway could destroy all that a restore needs.

| Option | Why not, or why |
|---|---|
| Every removal needs the second key | Every gateway would need it, for the witness's markers and the spare room. |
| Tombstones are signed with it | Any node could pass one on, but each entry's name would grow, and lists would still need a rule. |
| **A shelf knows which names a restore relies on** | Chosen. Without the key it takes no tombstone for those, forgets nothing, and begins no change of the list but the first. |

We first meant to refuse any other bytes under such a name. But a gateway can write a revocation again with another note, and would then have answered 503 for ever. So only backups, the logs of files and deletions, and blocks are kept from change.
A reader without the key cannot pass on a deletion that is under way, and reads on, as it does when the places are full.

The first key can still stop a store, by a false list or by removing its claims. It can also give a later version of an entry to a place that lacks the entry, from where that spreads.
The fuzz target `disk` sends a server anything under the first key, and checks that a pack and a backup remain. 20,000 inputs found nothing; it has not run under libFuzzer.

## Smaller ones

| Hole | Now |
|---|---|
| A disk server joined a copy of the metadata file, and the original then refused its disks. | It makes the check that a node makes, of the file's inode. A clone of etcd has no such sign, and stays a known issue. |
| Uploads hung after a restore until the disk servers were restarted. | The restore's call makes a server open its store anew. A mark whose caller has left no longer waits for the old store, which had held up the next for 20 s. |
| `backup create` on a rolled-back etcd waited a minute, and then blamed the logs. | Each disk says how many marks it has seen recorded. If most places have seen more than the store has, a node or a command stops at once and says so. |
| `cell add` did not check that nodes have the key. | Heartbeats say whether they have one. A wrong one is not noticed. |
