# What `verify` cannot see in a bucket

`verify` used to print what it could not check, and release the old server in the next line. A script lost a key that way in plain use. It also ordered writes by two servers' clocks, which had needed three fixes.
Nothing here was measured; the costs are counts of requests and records.

## Who speaks for what MinIO hides

| Option | Outcome |
|---|---|
| Fail `verify` until the operator has spoken | Scripts rely on `verify` passing for a healthy store with no flags. |
| Block the switch | It needs no such word: until the old server is off, a missed key can still be fetched. |
| Demand the word for every server | Only MinIO is known to hide anything, and a waiver that everyone gives means nothing. |
| Find out by writing `x/y` and `x`, and listing | It works behind any proxy, but writes objects, and says nothing of uploads. |
| **Pass, and release nothing** | Chosen. A hub's `verify` does the same for a token that may not see everything. |

MinIO is known by the code with which it refuses `tessera//probe`, which a proxy passes on. A server that does not answer counts as one.

The search of a healthy disk prints nothing, and so does a search in the wrong folder. So the guide's command first prints the bucket's own folder, and only that line counts as the operator's word. Each key in the list must exist, since a name that lost a space on its way would otherwise stand for the real one.

We first meant `verify` to import those keys itself. But an import obeys the pause and the rate, and can be blocked, and `verify` has always changed no key. So it leaves a trace of each, as a gateway does, and fails until a start has fetched them. A bucket that has hidden keys is verified twice.

## ETags in place of clocks

After a write here, the record of the imported object is gone, and `verify` must still tell that object from a later, direct write.

| Option | Outcome |
|---|---|
| Keep the replaced ETag in the write's transaction | A batch of 48 keys already fills a transaction. And a key that is written before its import has nothing to replace. |
| Ask the old server before such a write | Writes to a frozen repository would then need that server. |
| Date the freeze before the seal, by the old server's clock alone | Its times are whole seconds, and the writes that the seal waits for come later. |
| A record for each key before the freeze | It doubles a repository's records. |
| **A set of eight-byte marks of key and ETag** | Chosen. Two listings before each freeze are stored in records of 4,096 marks. Each forwarded write and each batch of imports adds its own, in a transaction that it makes anyway. |

An object without a mark fails `verify`, which records the key's last change here. Any further change is later than the object, and settles it. So the operator's remedy needs no clock either.

A note's random id now begins with the mark of the object that its write would make. So a noted key no longer excuses every difference, and the note's format is unchanged.

We first stored one listing, since a missing mark can only raise a false alarm. The simulation raised one within 900 schedules: that listing was cut short, and a client wrote a key before its import.

The model has three rules that a first draft lacked. A listing is stored only before the freeze. An import marks nothing under a key that has been written here meanwhile. And the last change is read after the object.

Two direct writes are still missed under a key that has also been written here: one that has an ETag which that key had before, and one that follows a forwarded copy of an object in parts whose outcome is unknown. Only the old server knows such a copy's ETag.
