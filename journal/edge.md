# A real edge

## The problem

Of 15 public bug reports about other hubs, nine also showed in Tessera. These were left: a browser could read nothing, a legacy hub behind an edge that drops `Content-Length` held every read of a
small file, a proxy that decodes `%2F` made a branch unreadable, ollama could not pull, the npm client could not upload by Xet, and eight downloads through a cache cost eight copies.

## Stable URLs

A download URL held its expiry and the holder that it is counted against, so no two were alike.

| | |
|---|---|
| Round the expiry to a day | Every cache is emptied daily at the same moment, and a URL outlives the hiding of its repository by up to two days. |
| Serve at `resolve` itself | A client that resumes could then join two versions. |
| **A ticket with neither, good while its repository is public** | Chosen. It needs a look at the repository at each use. |

That look was not to add a call to a download. A resolve has just read the record, and its gateway trusts that for a second, as it does a root. A gateway that steers hands that knowledge
over with the root. Any other gateway has to read the root, and reads the name's record in the same call; the ticket carries the name for that.

Accounts keep their own URLs by default. A stable one cannot say whose share of an overloaded gateway it takes, and the owner's own download would break when they hid the repository.

`public_cache_time` is off because it weakens a promise: a cache goes on serving what has been purged. With it, eight downloads of 8 MiB through nginx cost 1 copy, against 8.

## CORS

The header goes on every reply of our own routes, and not only on those that have `Origin`, or a cache would need `Vary` and keep each file twice. `*` is the default because a cut-in must not break
the pages that the legacy hub let in. Its cost is in [the manual](../docs/edge.md#browsers).

## Decoded slashes

A redirect to the right spelling would be decoded again. So a revision that is not found is tried with more of the path, which costs only requests that would have failed. Our first version
decided that on every later page of a tree, since a cursor names a commit and would never miss; now the link to the next page says when it is needed.

## ollama

It follows a redirect to the same host, and then fails because the file's reply has no `Location`. It does accept a 200 that has one, so that is what it gets.

## Slow requests

A request notes only its URI, its route and the hash that it is counted under, which it has at hand. Names are worked out when the operator asks, from the path, the ticket and the list of tokens.
The older list, of requests over 2 ms, turns over in seconds under load, so those over 100 ms have one of their own.
