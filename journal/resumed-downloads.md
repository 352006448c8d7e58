# Resumed downloads

## The problem

A review stalled a download, overwrote its path with other bytes of the same size, and let it go on.
huggingface_hub 0.32 and later, with Xet switched off, returned the start of one version joined to the end of the
other, and reported success. So did aria2.

We had argued that this cannot happen, because `resolve` redirects to a URL that names the content. But when a HEAD
carries Xet headers, the library ignores its `Location`, even if it will not use Xet. It resumes at
`resolve/main/PATH` with a `Range` and no `If-Range`. Our tests stalled downloads, and overwrote paths, but never
did both to one download.

## Options

None was timed, since they differ in what they get right and not in speed.

| Option | Why not alone |
|---|---|
| Leave out the Xet headers on a branch | Then no client would use Xet for `hf_hub_download` |
| Pin the version with a cookie | The 0.x releases throw away their session, and its cookies, before they resume |
| Refuse every resume on a branch | A 200 GB download on a poor link would never end |
| Refuse if the path's history changed lately | It misses a tag that was moved and a repository that was made again, and git's dates can be anything |
| Record what was handed out, and refuse if that changed lately | The refusal leaves a partial file, so every later run is a resume too, and is refused for days |

## The choice

The last option, with the cookie as the way out of it. When one of these clients GETs a path on a branch or tag,
the gateway records the content. A resume is refused if other content was handed out for that path in the last
seven days. A new run begins with a HEAD, whose reply sets a cookie for the content after which the client names
its partial file. That proves which version it holds, so the new run goes on from where the last one stopped.

Such a GET costs one more metadata read, and a write when the content has changed. HEADs, downloads by commit,
Xet downloads and all other clients cost nothing more.

## Taking the clock out, and adding curl and wget

The seven days were a clock in a safety argument, and we had left `curl -C -` and `wget -c` to mix versions because they look like honest ranges.

| Option | Verdict |
|---|---|
| Let the record expire, and refuse a resume that finds none | Wrong. A download of the new version makes a new record, and the old partial file then passes. |
| Answer with a 200 and the whole file | wget skips what it already has, and so still joins the two. |
| Refuse only after a download that we saw break | The last megabytes that we send may never reach the client's disk. |
| Refuse every range without an end from these tools | It would break resuming on all the paths that never change. |
| **Keep for good whether one content or several were handed out, and refuse a range without an end after several** | Chosen. |

The record now changes at most twice, so a node can remember it, and only a resume reads it again. The library and the tools have separate records,
since neither continues the other's files. The price is one small record for each path that these clients have fetched on a branch, which is never removed, and a 412 for an honest
`curl -r N-` on a path that has changed. Its message names the ways round. [The promises](../docs/reference/promises.md#what-no-server-can-do) list what no server can tell.

## What that missed

Real clients still joined two versions in four ways, and the library's one cookie proved too little. Each has its page: [aria2](bugs/aria2_rerun_mixes.md), [wget](bugs/wget_resume_mixes.md),
[a partial file from elsewhere](bugs/resume_from_elsewhere_mixes.md), [`If-Match`](bugs/if_match_ignored.md) and [the library](bugs/library_files_newer_under_older.md).
