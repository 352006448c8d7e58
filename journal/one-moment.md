# Answers that mix two moments

Several wrong answers needed no fault at all. In each, two facts were true at different moments, and the answer
was true at neither.

## A 404 at the switch

A gateway remembers for a second that a file has no root, so that a download from the legacy hub need not ask
again. If the file was copied and its repository switched within that second, the gateway joined "no root" to
"the legacy hub no longer counts", and told a Xet client that the file does not exist. A review saw it in eight
repositories of eight.

Dropping the cache would have added a metadata read to every request for an unconverted file. We kept it as a hint
about where to fetch, and read the root again before any refusal. That costs only requests that were about to fail.

## Duplicates

A duplicate was created first and filled afterwards, and that gave four bugs. Commits that the source made
meanwhile arrived without their files. A file that a user committed into the duplicate was purged, because the
source's tombstones were copied last. A repeated fill brought back a purged file. And a source that was deleted
meanwhile left an empty repository.

We could have fixed each: list commits before roots, write tombstones only where there is no root, and so on. But
the last three exist only because users can reach a repository that is half made. So the copy is now filled as a
*pending* incarnation that no name leads to, and one transaction names it. Any step of the fill may be repeated,
since nobody else writes there. The price is one more record, and a timer in the collector for copies whose
gateway died.

## URLs after a purge

A gateway also remembers a file's root for a second, and a purge waits out that second. Version 0.1 had three holes.

- A gateway that was alone skipped the wait, and it decided that by its `name`. Two nodes with one name each
  believed that they were alone. Now only an embedded store skips it, and file locks decide. A deletion on a
  cluster always takes a second. Separately, the later of two nodes with one name reports that it is not ready.
- Deleting a repository did not wait at all. It does now, and so does hiding one.
- If metadata took more than 100 ms to answer, a gateway went on with what it knew, for as long as that lasted.
  We had chosen this so that downloads would go on through an etcd election. But a purge is how a leaked secret is
  withdrawn, and a fault may cost time but not a right answer. Now the next request for that URL waits for
  metadata, as a resolve does. Bodies that have begun are not affected.
