# Keeping git's objects

## The problem

The catalog kept a commit's id, one parent, its text and its files. No imported commit could be rebuilt from that: the committer, zones, signatures, further parents, modes, links and submodules were only on the legacy hub. Existing clones need the exact bytes to fetch, so they must be taken while the hub is on, even before any gateway serves git.

## What is stored

| Option | Verdict |
|---|---|
| More fields in `Commit` and the B-tree, from which objects are rebuilt | No. Git accepts odd headers, encodings and modes, and one wrong byte is another id. |
| The hub's packs, as files in the store | No. Each inline file would have a second copy, which no purge or block reaches. |
| One record for each object, with blobs as the catalog's files | Chosen. |

A tree of 100,000 files has 4.3 MB, and a record should have a few kilobytes. Pieces of fixed length would all shift when a file is added. So a tree is cut after an entry whose name hashes to one value in 32, within 512 to 4,096 bytes. The entry's id has no say, so a changed file moves no cut. The list of some 2,000 pieces would itself have 64 KB in every version, so it is cut in the same way. One more file in that tree adds 5,226 bytes (`one_more_file_in_a_large_tree_costs_a_few_pieces`).

An object is written after all that it names. That one rule makes "are the refs' commits here?" the whole check before a switch, makes any stored commit a safe `have`, and needs no checkpoint. It has a price in copies: a scan is no snapshot, so a duplicate that races with an import could get a commit without its tree. The copy at first scanned until it found nothing new, which a busy repository would starve once commits by the API wrote objects. It now scans twice, and follows the links of what only the second scan finds.

## How it is fetched

- **After the API's import, not in its place.** Hubs without git stay supported, and two routes check each other: each new tree is compared with that folder of the catalog's commit. On the random histories of the comparison tests, with merges, links and odd pointers, the two never differed.
- **Without a filter.** Inline files thus cross the link twice. `blob:none` is optional for servers, and odd pointers and the files of commits that a graft hides would need a second fetch. Taking inline files from the pack would save a request for each, and is the better next step.
- **500 commits to a pack, oldest first.** One pack for a whole history needs an index that grows with it, and starts again after any fault.
- **Decoding by offset from a mapped, unnamed file.** Gitoxide's streaming reader does not resolve deltas, and its indexer wants a directory.
- **Commits and tags are not parsed whole.** Only the lines that name objects are read, so an odd author line blocks nothing.

## Wrong guesses

- That a server says `ERR not our ref` for an object that it lacks. The laboratory's hub turns git's exit code into a 500, and a real one may. `verify` asks for unreached commits, some of which were made in Tessera, and retried that 500 until it gave up. The words are now recognised, and any other lasting failure is `git-objects`, which can be waived.
- That blocking on links could land first, as a small change. The Hub API shows no modes, so it needed git's trees, and so all of the fetch.
- That exact objects would make `PointerLength` needless. A hub without git still lists such pointers, and only that record has their lengths. It stays.

## Not done

- The names of refs like `refs/notes/*` are still not kept. Their commits and objects are.
- Nothing was timed. The benchmark's hub has no git, and gains two requests for each switch and each `verify`.
