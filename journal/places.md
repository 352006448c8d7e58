# Places for claims and logs, apart from cells

A revocation was written to every cell, each node asked every cell for its claims in turn, and a restore read every cell's logs. That suits a few buckets, but not storage on a thousand disks.

| Option | Outcome |
|---|---|
| Make each disk a cell | A revocation takes a thousand writes, and a round of the watch over half an hour. |
| A flag on each cell, which callers test | About 30 loops over the cells would each have to remember it, and one that forgot would still compile. |
| A type of its own | Chosen. Markers can be had only for a `Place`, and `objects/src/places.rs` alone says which buckets are places. |

Each cell's bucket is a place today, under the same number, so no stored byte and no request has changed.

Two things are left for the first cell that is no place. The lists of claims and of log copies are still keyed by cell, and reach the places through `Places::cells`. And an entry still needs only one place, where disks will need a majority.
