# Which of a client's requests can be spared

## The problem

Seven late pulls in ten are under 8 MB, and a pull by Xet is late more often than a plain one. It makes its requests one after another, and each wakes the client, a front and often etcd.

| Client | Requests for a short pull | Of those, the server can spare |
|---|---|---|
| `huggingface_hub` without Xet | HEAD, GET | None. It always sends the HEAD. |
| The same with Xet, for a file of up to 16 MiB | HEAD, token, reconstruction, fetch | Two, by leaving Xet's headers out of the HEAD's reply. That is done only on a branch: see below. |
| The same, for a range of a longer file | The same | None. It asks for a token at the URL that it is given, and its reconstruction must name fetches. |
| A snapshot | One more, for the revision | None |
| `curl`, `HfFileSystem` | GET, and the GET that it is redirected to | One, by serving the first in place. Not built: see below. |
| Any, at a gateway that steers it | One more | A front already serves under 8 MB itself, and any other gateway under 1 MiB, unless it is busy. |

## Small files without Xet: built, and taken back

Our reconstructions are fixed segments of 16 MiB, neither compressed nor deduplicated. So for a file of one segment, Xet makes one fetch of the same bytes, and has nothing to do in parallel.
[On a branch](xet-on-branches.md) such files already go without it for releases before 2.9, which took a download of 4 MiB from five requests to two. That entry also shows that they can have no holes.
`trials/small-files-without-xet.patch`, against `739a9615`, extends the rule to commits and snapshots. Three real releases took snapshots through it with Xet's download removed from them.

**The main job does not allow it.** It is a job for either protocol, and the benchmark counts a snapshot that is not offered chunks as an error. One short run had three such errors in 72 pulls. We had overlooked that check, and we did not loosen it:

- The rule gains nothing for a real checkpoint, only for tokenizers, adapters and other small files. The main job's files are a thousand times smaller than real ones, so there it would mostly have taken the hardest pulls out of Xet's share.
- Releases up to 1.23 do not retry a plain body that is reset, as hf_xet does.
- Every test of Xet with a small file would have needed a setting to keep testing Xet.

## Not built

- **Serving a short GET of `resolve` in place.** It is safe for `curl` and the library, which resume at that URL anyway, but not for hf_transfer's probe, wget or browsers. It would spare a request only to pulls that have two, and that are seldom late.
  And a script that reads the redirect's target would get a file. Downloads also have routes of their own, outside the limits on a request's memory, by which their failures are counted.
- **Steering at the HEAD,** by naming a gateway in the URL. Clients would retry there after it had died ([steering](steering.md)).
