# The trips of a push, and the commits of an import

## The problem

On [500 machines](where-the-time-went.md) a typical push took 2.4 s: 37% at etcd, 23% at disk servers and 12% in "queue". It made 20 to 35 trips to etcd in a row, and hints were 26% of migration's commits.
The aim was to halve the trips and to gather the hints. **Both were missed.** The trips fell by a tenth to a fifth, and a migrated file's commits by 13%.

[The simulation's list](pushes.md) knows nothing of tokens, of the gateway's routes or of a repository with no files yet. So [a throwaway](trials/trace-of-a-push.patch) logged each request's calls in
`bench --cluster --objects disks --etcd-delay 8ms --gbps 2 --seconds 40 --nodes 6`, which makes 26 pushes. Each side is **one run** of an unoptimised build on an overloaded machine, so only its counts are given.

## Trips in a row

| Request | `4378058e`: least, mean | Afterwards | What the least still waits for |
|---|---|---|---|
| `preupload` | 3, 4 | 3, 5 | The token, its account, the ref. The mean is of new tokens and of the forwarding rule, and was not touched. |
| Batch | 1, 3 | 1, 1 | The name with the root |
| Whole file | 8, 11 | 7, 10 | Roots, **pin**, packs, hints, **intent**, **record**, **root**. The first three now pass while the body arrives. |
| Xet's token | 1, 1 | 1, 1 | The name |
| Query | 4, 5 | 3, 4 | Roots, **pin**, packs |
| Pack | 2, 2 | 2, 2 | **Intent**, **record** |
| Shard | 3, 5 | 3, 5 | Pins, packs, **root**. The second now passes while the file is hashed. |
| Commit | 3, 5 | 3, 4 | The ref, the roots, **the branch** |
| A whole push, switched: whole file; Xet | 17.7; 21.9 | **14.3; 19.5** | |
| Before the switch | 30.3 | **27.2** | |

Commits are in bold. The count includes trips that now overlap other waits. In the simulation, where a read takes 4 ms, a commit 20 and bytes no time, each of the four kinds of push waits 8 ms less, of 210 to 306.

## What each change takes away

These are read from the traces and from the tests in `store/tests/store/trips.rs`. The short history, the last of the imports' changes and the rootless files came after the run above.

| Change | Trips |
|---|---|
| A body is cut while its sources are chosen, pinned and checked. Imports and parts had not read a byte until then. | 3 are hidden, or 1 for a whole-file push, if the body takes that long |
| The last check of reused packs runs beside the commit of the last pack's record. It still follows the PUT, for [a fix](bugs/quick_upload_trusts_an_old_check.md) rests on that. | 1 |
| A shard is hashed while it is secured, unless its manifest has pages. | 1 is hidden, and at another gateway a commit too |
| A first query reads the likely roots and their blocks with its first read. | 1 |
| For a repository with no files, other repositories are asked about side by side, and the account's record is read at once. | A query's 9 to 12 became 5 to 7; a whole file spares 2 |
| A search asks once for the root of a file that is still being imported. | Up to 7 |
| `preupload` leaves the name's visibility and the hub's length of parts in memory, for the batch. | Up to 2, at the same gateway |
| A commit reads whether git knows its likely parent with the branch. | 1, for the first commit after an import |
| The search for an earlier try scans a short history without reading its head first. | 1 |
| `verify`, a shard's two admissions, and the clearing of parts each read side by side. A part reads no record that cannot exist. | 1, 1, 2 and 1 |
| A saved file waits a second at most for its hints, which are then written in the background. | None usually. A stalled group that has only a hint no longer fails the push. |

No pin, check, intent, record or root changed its place in the order of `gc.pml`. At real sizes only the parts gain noticeably, since each of them pays these trips again.

## Hints

Each hint lies in a partition of its own, so it is a commit of its own. Imports wrote more than pushes did, by a mistake: they claimed every chunk that a search asks about, which is twice as dense.

| Change | Gain by itself |
|---|---|
| An import claims only the chunks that get hints anyway. | 10.8 commits for a file became 9.4, over files of 2, 14 and 60 MB. In the main job's run, with its pushes, 547 commits of hints became 514. |
| An import that has a predecessor, and has cut its last byte, claims nothing. Its hints are written beside its pack. | One commit less in a row, of six. No fewer in all. |

`measure migration-dedup --size 14MB`, three times in turn, shows no loss. These are the bytes kept over exact deduplication. One path and folders gave 1.000 every time.

| | `4378058e` | Afterwards |
|---|---|---|
| Forks | 1.038, 1.060, 1.054 | 1.045, 1.076, 1.037 |
| Siblings | 1.050, 1.078, 1.009 | 1.072, 1.047, 1.030 |

At that size both builds miss 1.05 in some runs. A real file has one sample in 64 MB, so hints weigh this much only because the benchmark's files are all beginning.

## "Queue"

It is what is left when a request waits for no engine and no client: its own computing, and its waits for a core. A push's work runs at niceness 5, and each handover to such a thread may wait.
The largest share was in a Xet pack, 393 ms of 653. Each half megabyte was handed over alone, and nothing was read from the socket meanwhile. Up to eight are now under way while memory is plentiful.

hf_xet sent six packs of 113 MB in all to a node that shared two cores with two busy loops. They took 1.26, 0.70 and 0.83 s, and then **0.48, 0.50 and 0.73**. Whole pushes by that client, in three earlier pairs, showed no difference beyond their noise.

A whole-file push now also guesses its chunks from its predecessor, as an import does. `measure write-cost` shows no gain beyond its noise: 3.65, 3.45 and 3.53 seconds for each GB became 3.48, 3.53 and 3.23. [The floor](write-cost.md) is mostly SHA-256.

## Not built

| Option | Would spare | Why not |
|---|---|---|
| A Xet pack's pin and intent while its body arrives, by the hash in its URL | A commit in a row | A hash alone could then pin a purged pack, and leave intents that no quota counts. The pin also means that the pack was sent and read back. |
| The PUT beside its intent | A commit in a row | The object could be taken for a stray first. |
| No early pin for a short import, which can be repeated | One commit of 9.4 | It is hidden by the download already, and carries the record for which other imports wait. |
| A file's hints in one partition | About 3 commits for a file | A lookup has only the chunk's hash. One partition for all would load one group with every hint. |
| Fewer samples at a file's start | 2 of a first file's 11 | They are what finds [a short shared part](short-shared-parts.md). |
| Answering a query before its pin is checked | A commit and a read | The answer is a promise. |

## What stands in the way

A push is five commits in a row, each of which rests on the one before: pin, intent, record, root and branch. Its four to six requests each begin with a read, and with two more whenever the token's memory has run out.
That is 13 or 14 trips for a gateway that has not seen the token. Fewer would take another protocol of collection, so the rest must come from quicker trips.
