# Who is told of Xet on a branch

## The problem

If a HEAD's reply has Xet's headers, huggingface_hub ignores the signed URL in it, even with Xet off, and asks for the branch's path again. An overwrite between the two
requests then gets it [a refusal](bugs/overwrite_refuses_library_download.md), or, if its cookie [is lost](bugs/library_without_cookies_misfiles.md) or
[replaced](bugs/second_thread_misfiles.md), new bytes under the old hash. The legacy hub has none of these. A review of the 70 open bugs judged the refusal occasional and the others rare.
The refusal then failed a run of the recorder, with seed 770812. Only 2.9 and later say whether Xet is off. We compared with exactly 2.9, so 2.10 lost even that.

## Options

| Option | Outcome |
|---|---|
| A setting | No fix: the default stays wrong. |
| Withhold the headers on a branch from every release before 2.9 | **Caches files with holes, under default settings.** Tried in a proxy; see below. |
| The same, and refuse a resume at the signed URL | Not built. Nine of ten partial files had their full length, and for those the library sends no GET. |
| The same, with another ETag, so that the partial file has another name | Not built. The ETag also names the cached file, so caches would be fetched again, and programs compare it with the file's SHA-256. |
| Make old hf_xet write in order | Not built. A server can order its replies, but not the client's writes. One fetch for a whole file would be held in memory. |
| No Xet downloads at all before 1.8, snapshots too | Built: `trials/no-xet-downloads-before-1.8.patch`. See the end. |
| **Withhold them wherever the release cannot meet holes** | Chosen. |

## Why they cannot simply be withheld

hf_xet up to 1.2 writes each segment at its offset, into `blobs/HASH.incomplete`. A download without Xet goes on from that file's end, and checks no hash. So while a snapshot uses Xet,
a single download from the same cache must use it too.

We killed `snapshot_download` as soon as its partial file was not empty, and then called `hf_hub_download` on `main` with a copy of that cache. All settings were the defaults.

| File | Killed | Had holes | Next download | Wrong files cached |
|---|---|---|---|---|
| 100 MiB | 0.36, 10 times | 10, of which 9 at full length | 0.36, headers withheld | **10** |
| | | | 1.8, headers withheld | **10** |
| | | | 0.36 and 1.8, with headers | 0 |
| | | | 1.23, headers withheld | 0 |
| 16 MiB | 0.32, 0.34 and 0.36, 7 times each | 0 | The same release, headers withheld | 0 |

Our first guess was that the line lies at 1.8, which needs a newer hf_xet. That was wrong: environments share a cache, and 1.8 finishes what 0.36 has left. Bisecting the library's source
showed that 1.18 is the first to give each partial file a new name. A file of one segment, 16 MiB, is one fetch and cannot have holes. That argument fails if segments ever grow, for partial files from before the change.

A kill can miss a short window, so a second reader traced every write, seek, truncation and mapping of the partial file with `strace`. Segments have had this size in every release, and are cut
at fixed offsets, whatever the real packs are. The files were 16 MiB of new bytes, 16 MiB made of 32 pieces of four other files, 16 MiB that only the legacy hub had, and 8 MiB of repeats and zeros.

| hf_xet | Each of those four | 17 MiB, as a control |
|---|---|---|
| 1.0.0, 1.0.5, 1.1.0, 1.1.3, 1.1.5, 1.1.10, 1.2.0 | One write of the whole file, at offset 0 | The last MiB first, in all seven |
| 1.3.0, 1.4.3, 1.5.2 | The same | In order |

So only another hub's Xet could leave holes in so short a file, in a cache that is then used with Tessera for the same repository and content.

So the headers are withheld from 1.18 to 2.8 up to 50 GB, and from earlier releases up to 16 MiB. Releases 1.30 to 2.5 now get them at a commit, where they had been withheld for no reason.

## What it costs

One `hf_hub_download` on `main` with an empty cache, from an embedded node on loopback. Each was run three times, alternately on 020d30f and on a development build of this change, and its hash checked.
The machine was overloaded, so trust the counts and not the times.

| Release, Xet | File | Requests | Memos written | Seconds before | Seconds after |
|---|---|---|---|---|---|
| 0.36, on | 4 MiB | 5, now 2 | 1, now 0 | 0.15, 0.15, 0.34 | 0.13, 0.07, 0.19 |
| 0.36, off | 4 MiB | 3, now 2 | 1, now 0 | 0.07, 0.14, 0.18 | 0.10, 0.05, 0.13 |
| 0.36, on | 200 MiB | 17 | 1 | 0.75, 2.18, 2.29 | 2.05, 1.49, 2.05 |
| 0.36, off | 200 MiB | 3 | 1 | 1.62, 0.95, 0.66 | 1.58, 0.46, 0.32 |
| 1.23, on | 4 MiB | 6, now 2 | 0 | 0.28, 0.22, 0.20 | 0.16, 0.15, 0.10 |
| 1.23, on | 200 MiB | 18, now 2 | 0 | 1.28, 0.78, 0.70 | **1.55, 1.33, 2.54** |
| 1.23, off | 200 MiB | 3, now 2 | 0 | 1.53, 1.33, 1.11 | 1.29, 1.46, 1.58 |
| 2.10, on | 200 MiB | 16 | 0 | 1.46, 1.56, 0.63 | 1.00, 1.27, 1.41 |

A memo is one metadata commit. The bytes on the wire were within 3% of the file's size in every run, since our Xet downloads are neither compressed nor deduplicated. The price is one stream in place of several,
for single large files in 1.18 to 1.29 and 2.6 to 2.8. That took about twice as long here. It may be more on a long link, which we did not measure.

## What remains

With Xet off, on a branch, and for a file of over 16 MiB: the refusal before 1.18, the second thread before 1.8, and lost cookies before 1.0. Real checkpoints are that large. The
recorder overwrites and downloads one such path, so it can still fail by that refusal. A release from 2.9 on that lacks hf_xet asks for Xet all the same, and can be refused too.

The memos of HEADs therefore stay, for 0.30 to 0.36 and such files. Releases 1.33 to 2.8 no longer write any. The table has three other users: damage, repeated commits and huge downloads.

The trial patch ends all three bugs up to 50 GB: their script and both expected failures stopped failing. Snapshots by 0.36 of 200 MiB then took 0.23, 0.20, 0.19, 0.18, 0.25 and 0.23 s on loopback,
against 0.46, 0.22, 0.33, 0.26, 0.46 and 0.40 s with Xet. We left it out for two reasons. Snapshots are to keep Xet, whose parallel fetches should matter on a real link. And a partial file with holes from before
the upgrade would be finished and cached, under default settings, as the test of that bug showed. What remains now needs Xet to be off or absent.

## Why that patch can have no guard

We went back to it, to add a guard against partial files with holes. `snapshot_download` of 0.36 was killed five times, as soon as its partial file of 100 MiB was not empty. Each time that file had holes and
its full length. Releases 0.36 and 1.8 then called `hf_hub_download` on `main`, each with a copy of that cache and default settings, through a proxy that played each design.

| The HEAD's reply | Wrong files cached, of 10 | Requests |
|---|---|---|
| With Xet's headers, as today | 0 | A download by Xet |
| Without them, as in the patch | **10** | The HEAD alone |
| Without them, and every resume is refused at the signed URL | **10** | The HEAD alone |
| Without them, and with `-plain` after the ETag | 0 | The HEAD and a GET |

In both releases, that HEAD has exactly the headers of one from a process with Xet off and an empty cache, apart from its random trace id. No other request follows it. So the guard would have to be in the reply,
and that reply must suit both processes. The library takes five things from it: the commit, the size, the URL, Xet's hash and the ETag. Only the last two can keep it from accepting the partial file.

| Design | What goes wrong | What it takes |
|---|---|---|
| **Xet's headers (kept)** | A newer version is cached under an older name. | Xet off or absent, an overwrite of the same size between one download's HEAD and GET, and a second HEAD in that same moment. |
| The patch | A file with holes is cached. | Default settings, and one killed download from before the upgrade or from another hub. |
| The patch, only for files stored since the upgrade or in new stores | The same. | One killed download from another hub. The cache is named by repository and not by server, and to give up on a slow hub and then set `HF_ENDPOINT` is how people come to a mirror. |
| Another ETag | `get_hf_file_metadata` and the cached file's name no longer give the file's SHA-256, as the trial showed. | Nothing: every long file on a branch. |
| Xet's headers, and no GET is served after HEADs of two versions | Streams of `HfFileSystem` are refused, since their GET is the same. | Default settings, and a process that has downloaded two versions. Not built. |

So no design is free of both faults, and we keep the one whose fault needs the most. The cookies and memos of HEADs stay with it, since they reduce that fault from any overwrite to one with a second HEAD.

The patch would also have changed the main job. Of its four programs with hf_xet, 0.36 would have pulled only whole files, and so would 1.8 on a branch.
