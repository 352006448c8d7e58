# Writes whose reply was lost

## The problem

A review cut a node off from etcd just after a purge had taken effect. The owner saw that the file had gone,
uploaded it again through another node, and committed it. When the first node came back it purged the file a
second time. A small upload, and the filling of a duplicate, each brought back a purged file in the same way.

All three had one cause. `Metadata::commit` reported "I do not know whether it took effect" with the error kind
`Retry`. Every retry loop repeats that kind, and each repeated a whole step: read the state, build a transaction
conditional on it, commit. The second transaction had new conditions, so it was a new write.

We had believed that a conditional write is safe to repeat. It is safe only with the same conditions. We knew
this for branches and tags, which had an error of their own, but each new call site had to remember it.

## Options

| Option | For | Against |
|---|---|---|
| Fix the three loops | Smallest change | The fourth loop would be written in the same way |
| A receipt record in every transaction | Always gives the exact outcome | One more key for each commit, and a collector for them, on an engine that pays by the key |
| Never retry after an unknown outcome | Simple | An upload would fail because the reply to one of its pins was lost |
| **Each record type says whether writing it twice is harmless** | No cost without faults; the default is the safe one | A rare case is answered with a 503 where a receipt would have known |

## The choice

`Record::REPEATABLE` is false unless a type says otherwise. Pins, intents, grants, hints and pack records say so.
A transaction that writes any other record is settled inside `Metadata::commit`. It looks for the transaction's
effect, sends the same transaction again, and waits up to a minute for an engine that it cannot reach. If the
records have been overwritten meanwhile, it cannot tell, and returns the new kind `OutcomeUnknown`. No loop
repeats that kind.

A caller that can do better must say why. A commit and a new repository have ids that the next attempt looks
for. An upload that finds its root replaced or purged is acknowledged, since it can be ordered just before that
write. The collector and migration workers repeat no request, and decide each write from the state that they read.

The types do not cover a loop around several writes that all succeeded but the last. There were two. A Xet shard
was accepted again whole if a timer ended its upload; now only the file that failed is. A duplicate is now
[filled where nobody else can write](one-moment.md).

## Our own client

`tessera push` had the same bug, and we overlooked it because we had searched only the server. Each attempt named its parent and
held only what that parent lacked, which we took to be enough. But if the answer was lost and someone then overwrote or purged the
file, the next attempt found it lacking and committed it again.

The hub's protocol has no key by which to recognise a repeated commit. The parent serves as one, since only its child can be the
lost commit. The client looks at that child's title and files. If they are its own it reports that commit, and if they are not it
tries again. If a file is missing there, it may have been purged, so the push fails and says that the outcome is unknown.

## Why our checks missed it

The simulation did lose replies. But the bug also needs another client to upload or purge the same bytes before
the sender has looked at the record, and no run had shown that.
