# Trees: from a path to a file

## The problem

Every download starts by asking what a path names at a revision, and old clients quietly return a
stale file if that takes ten seconds. So the answer must not depend on the object store. Datasets
have hundreds of thousands of files and are committed to a few files at a time, and every version
stays readable. All of it has to fit in a metadata store whose transactions hold 500 keys or 1 MiB.

## Options

**The whole tree in each commit.** One read, and nothing to go wrong. But 100,000 files take 9.7 MB,
so one changed file costs that much again and no longer fits a transaction. Not built: the figure
is the size of the leaves below.

**One record for each (branch, path).** A commit writes only what it changes, but a branch copies
everything, an old version has to be rebuilt from a log, and no read can be cached. Not built.

**Git's trees, a node for each folder.** A commit rewrites each folder above what it changes, and
datasets keep most of their files in one folder. That is the first option again. Not built.

**A copy-on-write B-tree over full paths, with nodes named by hash.** Chosen. A folder is a range of
paths, so its shape does not matter. A ref holds its tree's root, and all below that is immutable.

The first plan was a prolly tree, whose node boundaries follow from the hashes of paths, so that
equal trees have equal roots. Nothing here needs that, and a user who picks paths that make no
boundary can grow a node without limit. Splitting by count has no such case and is shorter. Nodes
are never merged: one that shrinks stays small until it is empty.

## How wide a node should be

Counted on the memory engine, with paths of 42 bytes in one folder. Each figure for a commit or a
resolve is the mean of 20, from a node with empty caches. Reads are calls, one after another.

| Fanout | Bytes written by a one-file commit, among 1,000 / 100,000 files | Reads to resolve a path, among 1,000 / 100,000 | Reads to list 100,000 |
|---|---|---|---|
| 8 | 2,560 / 3,881 | 7 / 9 | 1,790 |
| **32** | **5,765 / 8,065** | **5 / 7** | **104** |
| 128 | 13,062 / 21,683 | 5 / 6 | 9 |
| 512 | 49,029 / 64,517 | 5 / 5 | 2 |

Written bytes stay for ever, in the scarcest store that we have, whereas cold reads are paid once by
each node. Going from 32 to 128 saves at most one read and costs 2.3 to 2.7 times the space. Going
to 8 halves the space, but makes a listing 17 times slower. With 32, a hundred times the files cost
1.4 times the bytes, which is 1/1,200 of rewriting the tree.

A warm node resolves a path with **one** read. Refs are filed under the repository's id, which is
known only after reading its name. So a node guesses the id from last time, reads the name, the
branch, the tag and the record of purges together, and reads again only if the guess was wrong.
`crates/catalog/tests/catalog/costs.rs` holds the catalog to these counts.

## Racing commits

A commit is conditional on its branch's version, and starts again if it loses. With 100 commits at
once on one branch:

| | Transactions | Reads | Bytes sent |
|---|---|---|---|
| All race, with a random pause after each loss | 928 | 3,877 | 1,119,613 |
| Each node's commits take turns | 100 | 300 | 167,944 |

The queue only spares work, so it needs no lease. Between nodes the race remains. (I expected about
5,000 transactions without the queue. The random pause alone removes four fifths of them.)

## A commit's id is random

Old clients never repeat a commit, so the gateway repeats it for them when the metadata store does
not answer. Had the id been a hash of the parent and the tree, a second try after someone else's
commit would be a different commit, and would put the old file back over the newer one. So the id is
drawn once for each request and stored with the move of the branch, and each try first looks for it.
Imported ids are opaque anyway.

## What it costs

- A folder has no id of its own, and no entry knows the commit that last changed it. Both are
  invented from the commit that is listed. I had left `lastCommit` out as optional, and the real
  `huggingface_hub` 0.16 then refused to open any file through its file system.
- A purge does not touch trees. A file is shown only while it has a root, which keeps commit ids
  stable, but a folder whose files were all purged is still listed, empty.
- History is a linked list, so a page of 100 commits is 100 reads.
