# Git's speed

## The problem

Clone, fetch and push should take at most twice the time and the bytes of `git http-backend`. Bytes were met from the start. `tessera-lab measure git` then showed that a push of 10,000 commits took 23 times as long, and so did one of 20,000 files.

Git's server has an easy job here. It keeps the pack that it is pushed, and sends the same deltas back. We turn 10,000 commits into some 90,000 records and 10,000 inline files, so that the API, purges and quotas work on them.

## What was changed

| Step | Change |
|---|---|
| 1 | Inline files of up to 128 KiB share a pack, and 200 roots share a transaction (`store/src/write/inline_files.rs`). Each had cost a pack and several syncs. The pack is secured as one file, so collection needs no new rule. A batch that meets anything unusual falls back on single writes. |
| 1 | A fetch asks for neighbouring files together (`store/src/read/together.rs`), and a push stores them in that order. It reads the next window while it compresses the last. |
| 1 | Records that name nothing still to come are sorted, and written eight transactions at a time. Trees go in layers, so each still follows all that it names. |
| 1 | The refs of a push share their check of files, and their reads run side by side. |
| 2 | Whether a push is forced is told from its own commits. To read 10,000 of them back had taken 1.2 s in the profile. |
| 2 | Packs are compressed by gitoxide's zlib. For an object of 80 bytes it takes 4.7 µs where miniz took 17.8, most of which cleared its tables. For 4 MB it takes 39 ms against 100. |

Time as a multiple of git's, on 32 cores with a load of 50 to 110 from other work. The first two columns are single runs, and the last is the median of three. Builds were scarce, so the changes within a step were not timed apart.

| | Before | Step 1 | Step 2 |
|---|---|---|---|
| Push of 20 commits | 3.6 | 1.2 | 1.3 |
| Push of 10,000 commits | 22.7 | 8.7, and 9.8 in another run | **6.5** |
| Clone of those | 2.7 | 3.2, and 2.2 | 1.8 |
| Their clone of depth 1 | 0.6 | 2.5, and 2.3 | 0.8 |
| Push of 20,000 files | 22.8 | 3.0 | **2.7** |
| Clone of those | 3.8 | 1.9 | 1.0 |
| Push of 4,000 refs | 3.2 | 1.8 | 1.5 |
| Clone of those | 2.6 | 1.7 | 1.4 |
| Push of 50 versions of 4 MB | 2.4 | 2.5 | 1.97 |
| Clone of those | 1.9 | 2.0 | 1.3 |

The load was near 100 during step 1, and our compression gives way to other work. That may explain its slow shallow clones.

## What is left

The two large first pushes miss the target. In the profile of the longer, SQLite's writer alone takes 2.4 processor seconds, where git needs 0.7 s for everything. So no tuning of ours can meet it while each object, root and node is a record.

| Option | Verdict |
|---|---|
| Keep the pushed pack, and make the records later | No. The API must show a push at once, and a purge would have to reach into the pack. |
| Make the catalog's tree only for the newest commit, and the others on demand | Not tried. It spares a third of the records, and pruning and purges walk those trees. |

A first push of a long history happens once for a repository, so we left it at 4.4 s. Nothing was timed on etcd or on S3.

## Wrong guesses

- That the transaction for each inline file was the whole cost of a long push. A third of the time was left without it.
- That a long clone waited for its 10,000 small reads. Batching them gained little, and the profile then showed the compressor.
