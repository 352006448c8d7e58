# Migrating from a hub that is real git

## The problem

A review imitated the real Hub from public reports, and ran version 0.1 against it. Each of these happened with no fault at all.

| The hub | What we did |
|---|---|
| Cuts `siblings` short in a large repository | Imported from it. With the cut at 1,200 of 1,502 files, the other 302 were gone after the switch. |
| Answers for a small file with a 307 | Took the redirect's length for the file's, and served 168 of 7,280 bytes with a 200. |
| Lists history in the order of `git log`, with merges | Stopped at the first commit that we knew, and lost what the merge had brought in. `verify` stopped at the same place, and passed. |
| Lists an annotated tag by the tag's own id; holds an old pointer with a wrong size | Blocked the repository for ever. |
| Accepts short ids, old names and the wrong case; may prefer a tag to a branch; may have no `main` | Answered through the hub until the switch, and differently after it. |

Our checks missed all this because we had written both of the hubs that we tested against, and gave them our own beliefs.
[The tests now have a hub that is real git](git-backed-hub.md). This page is about the product.

## Listings and sizes

`LegacyHub` no longer has a call that returns `siblings`, and the JSON type has no field for them. Files come only from `tree`,
which is paged and takes a commit id. So a forwarded `GET API/revision/REV` now costs at least two requests where it cost one. The gateway
keeps the listing, which never changes, so each later request for that commit costs one again. We weighed using `siblings` when
it is short. But nobody documents where the cut lies, so no length is known to be safe.

An inline file's size now comes only from a 200 or a 206, however many redirects lead there. For a large file we take the
pointer's size, since following the redirect would add a round trip to every read. But every download compares that with the size
in the reply that carries the bytes, before it passes on the first. If they differ, the hash decides whether the bytes are good.
Listings go on showing the pointer's size and downloads give the true bytes, exactly as the hub does.

## History without parents

The API lists a commit's ancestors, and never says which are its parents. We need every ancestor, and we need each commit's
listing to come in the same order after the switch.

| Option | Cost | Verdict |
|---|---|---|
| List each ref whole, and take the next commit for the parent | One request for each page | Loses no commit, but gives the commits on a merged branch wrong histories. |
| List every commit's whole history | Quadratic: 1.25 billion entries for 50,000 commits | Right, and too slow. |
| Infer the parents, and sort by date as git does | One request for each commit | The API's date need not be the one that git sorts by, and ties depend on an order of parents that we cannot see. |
| Fetch commits and trees from git itself | Two requests, and only what changed | See below. |
| **Ask for each commit's first few ancestors, and list only merges whole** | One short request for each commit | Chosen. |

The second commit of any listing is a true parent of the first. Following those gives a chain down to a commit that we know. If
the top's history is just that chain and then the known history, the chain has no merge. If not, it is halved until each merge
stands alone (`import/ancestry.rs`). A merge then stores the order that the hub gave, as runs of commits followed by one
commit's whole history. Nothing depends on knowing how the hub sorts. An ordinary commit stores one more byte than it did.

Our first idea was to compare only the first page. That is wrong. Someone who commits on Monday and runs `git pull` on Friday
pushes a merge whose other parent is listed hundreds of commits down. It shows only in the history's *length*. But listing
50,000 commits under a seal would outlast any seal. The hub pages history by offset, so the client works out the link to the last
page from the links of the first two, and a length costs three requests. If the links show no such pattern, it fetches every page.

One gap remains. When a history of over 300 commits gains a commit after its first import, only its first page and its length are
compared. A merge that adds no commit, and only changes the order far down, would pass for an ordinary commit. Every commit is still
imported. `verify` lists each branch whole, and so sees the difference. At first it only reported it, which failed `verify` for ever.
Listing every history whole at each import would not fit under a seal, and a waiver would have left a wrong answer in place. So
`verify` halves the chain of parents until it finds the merge, and stores the hub's order for it (`import/merge_repair.rs`).

A page of history used to name the next commit as its cursor. After a merge, that commit's own history leaves out the other
side. A cursor is now a commit and an offset in its history, and means the same on both sides of the switch.

## Reading history from git itself

We imported a history in which each commit adds a folder of 20 small files, and counted what the hub sent. The last column is the
pack that git makes of the same commits and trees, without blobs. Its folders are all alike, which flatters git a little.

| Commits | Version 0.1 | Now, by the API | Git's pack |
|---|---|---|---|
| 300 | 334 requests, 83.6 MB | 891 requests, 9.6 MB | 0.05 MB |
| 600 | 637 requests, 332.8 MB | 1,794 requests, 25.1 MB | 0.11 MB |

The API does better than it did because a folder's `oid` is a hash of all that it holds. We compute the same hash for the parent
commit's folders, and list only those that differ (`legacy/src/files.rs`). We first meant to compare the hub's `oid`s with each
other. But one imitation gives every folder the same `oid`, and our own stand-in hashes only the path, so that would have lost files. A
hash that we compute cannot match by mistake. The cost is still quadratic in the number of entries of one folder, and a flat tree gains nothing.

Git is two hundred times cheaper here, and gives true parents. We did not build it, for three reasons.

- The protocol that we were given has no git transport, so the API has to work in any case. Git would be a second importer, and
  the one that fewer tests reach.
- Git gives parents, but not the hub's answers. The order of its listings, its users' names for authors, and its rule for what
  counts as a pointer would each become our guess again, and `verify` would still have to ask the API.
- It needs a pack parser and scratch space on every worker, or the `git` program, where a node now needs nothing but itself.

It was [built later](large-repositories.md#a-history-in-which-each-commit-adds-a-folder), as a source of changes only, with history still taken from the API.

## Revisions

Short ids need no index, because commits are keyed by their ids. The default branch is the one that stands at the `sha` which
the hub gives when no revision is named. If several do, [git is asked](bugs/default_branch_guessed_wrongly.md). Whether a tag hides a branch is asked of the hub, once, if a repository has such a pair.
Both are stored at the switch, and only if they are unusual. We weighed blocking such repositories instead, but nobody could
then have cleared the block without changing an answer. A read by branch, tag or full id makes no more calls than it did.

## Names

No route lists old names. So a gateway stores an alias whenever the hub redirects a name, and redirects it itself,
as the hub does. It [goes on asking](bugs/old_name_leads_to_wrong_repository.md) until `verify` has passed. We weighed serving the old name in place. But rights, tickets and the audit log all go by name, and a redirect
leaves one name for each repository. An alias is read only after a name has been found missing. An old name that nobody uses
while the hub is on cannot be known: [the guide](../docs/migrate/hub.md) says how to add it. If the hub ignores case, which we find by trying,
each repository gets one alias that covers every spelling.

A renamed repository is a new incarnation here, because its records lie in the partition of its name. That undid purges. They are
now also indexed by the hub's `_id`, and a new name inherits them before it gets its record. Our first version remembered only the
latest incarnation to hold each tombstone. Reading it again, we saw that a crash could leave it naming an older one, and then a file
that had been uploaded again would be purged a second time. The index now lists every incarnation that was given the tombstone.

## What a second reading found

We had tested one rename at a time, and always asked for the old name afterwards. A review did neither, and found four more cases.

- The copy under the old name kept its roots, so a purge or a deletion under the new name freed nothing and ended no old URL. We
  weighed deleting that copy at the rename, but only the hub's word says that there was one. Names are now filed under the hub's `_id`,
  at the cost of one write for each repository, and a purge follows them (`old_copies.rs`).
- If nobody asked for the old name, the rename went unnoticed, and `verify` called the repository denied. The worker for the new
  name now looks at the old ones first.
- A file that was purged, uploaded again under a new name, and then renamed back, met its first tombstone again and was lost. An
  incarnation that gets its name back now loses such tombstones.
- An inherited purge did not say where the refs had stood, so a file that was pushed again directly was dropped without a word.

It also found two answers that took `main` for granted. Preupload read a name as any other revision, so where a tag hid the branch
it gave the tag's `oid`, and a client left the file out of its commit. And a commit to `main` made that branch in a repository
whose default branch is `master`, which the hub had refused before the switch.
