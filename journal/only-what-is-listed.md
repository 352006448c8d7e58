# Pass on only what is listed

## The problem

A passed request that names no repository can still change one, or serve its file. [We first searched the body](passed-routes.md#a-write-that-names-its-repository-only-in-its-body) for names, and then watched the 50 last modified repositories.
Both are guesses. They missed a discussion's number and an owner's number, refused a comment that mentioned a switched repository, and made each login cost four listings.

## Writes

That page rejected a list of routes, because it would fit one hub only. That was the wrong guess: the operator can extend a list, and `migrate status` already shows what belongs on it. Nobody can extend a search to what a body does not say.

| When the list begins | |
|---|---|
| At the cut-in | It ends forms before anything depends on that. Until the start, even direct writes are allowed. |
| At the first switch | Too late. A write without a note can move a ref backwards, or be missing from a stale list. |
| **At `migrate start`** | Chosen. The start is read before the write and after its answer. Without the second reading, `models/passed.pml` loses a write that stalls. |

The list is a setting and not a stored order, so it needs no format, and no restore forgets it. It is matched against the path as written. Every other rule reads a path leniently, to catch more, but here that would let more through.

A `PUT` of bytes used to pass as an upload. But a merge can be a `PUT` without a body. So the upload URLs of a passed batch are now links too, as its downloads were.

A write to a missing repository is now refused by the gateway. A stranger's write to a private one must look the same, so the hub is first asked whether it shows that repository to those credentials.

## Signed URLs

| Refuse the hub's own | |
|---|---|
| From `migrate start` | The simplest, but a month of `--no-switch` would end them for nothing. |
| While some goal is a switch | A later `--no-switch` would bring them back. |
| **From the first order to switch** | Chosen. The orders say that there has been none. An older node drops that field, which errs towards refusing. |

What is signed is still judged by its looks, since a list of every page and asset would not be short. A signature in the query is always refused. One in the path is refused unless its answer is part of a page,
because scripts and avatars have such paths too. So a repository's image or JSON still passes if the hub signs only in the path, and serves it under its true type.

## Result

The search of bodies, the look at the last modified repositories, and the search for purges without a mark are gone.
