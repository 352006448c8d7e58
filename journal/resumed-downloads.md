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

## What remains

- The rule assumes that one response lasts under seven days. We found nothing else to tell one download from
  another, since the resuming request carries only an offset.
- If a path is overwritten between the library's HEAD and its first GET, the library stores the newer version,
  whole, under the older one's name in its cache. We cannot tell that GET from one by `HfFileSystem`, which must
  get the newer version.
- `curl -C -` and `wget -c` on a branch's URL continue whatever file they are given. We cannot tell them from a
  deliberate read of a range, and serve them.
