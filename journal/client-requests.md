# Which of a client's requests can be spared

## The problem

Seven late pulls in ten are under 8 MB, and a pull by Xet is late more often than a plain one. It makes its requests one after another, and each wakes the client, a front and often etcd.

| Client | Requests for a short pull | Of those, the server can spare |
|---|---|---|
| `huggingface_hub` without Xet | HEAD, GET | None. It always sends the HEAD. |
| The same with Xet, for a file of up to 16 MiB | HEAD, token, reconstruction, fetch | **Two,** by leaving Xet's headers out of the HEAD's reply |
| The same, for a range of a longer file | The same | None. It asks for a token at the URL that it is given, and its reconstruction must name fetches. |
| A snapshot | One more, for the revision | None |
| `curl`, `HfFileSystem` | GET, and the GET that it is redirected to | One, by serving the first in place. Not built: see below. |
| Any, at a gateway that steers it | One more | A front already serves under 8 MB itself, and any other gateway under 1 MiB, unless it is busy. |

## Small files go without Xet

Our reconstructions are fixed segments of 16 MiB, neither compressed nor deduplicated. So for a file of one segment, Xet makes one fetch of the same bytes, and has nothing to do in parallel.
[On a branch](xet-on-branches.md) such files already went without it for releases before 2.9, which took a download of 4 MiB from five requests to two. That entry also shows that they can have no holes. The rule now holds for commits and snapshots too.

- **A release from 2.9 on still gets Xet,** since it says that it wants it. Our first version ignored that, and would have spared it two requests too.
- A release that takes Xet's hashes from a listing sends no HEAD, and is not affected.
- The price is that releases up to 1.23 do not retry a plain body that is reset, as hf_xet does. That needs a gateway to die within the fraction of a second that such a download takes.

**This gains nothing for a real checkpoint,** only for tokenizers, adapters and other small files. The main job's files are a thousand times smaller than real ones, so there it affects many pulls.
The benchmark counts those as pulls of whole files, in the row "xet not offered". `TESSERA_XET_FOR_SMALL_FILES=true` turns the rule off, so that a run can be made both ways. Tests of single nodes set that, so that they test Xet with small files.

## Not built

- **Serving a short GET of `resolve` in place.** It is safe for `curl` and the library, which resume at that URL anyway, but not for hf_transfer's probe, wget or browsers. It would spare a request only to pulls that have two, and that are seldom late.
  And a script that reads the redirect's target would get a file.
- **Steering at the HEAD,** by naming a gateway in the URL. Clients would retry there after it had died ([steering](steering.md)).
