# When a gateway cannot say which version is current

`huggingface_hub` asks with a HEAD, and if that fails or takes ten seconds it returns the older file in its
cache, without a word. A gateway that was cut off from metadata held the HEAD, which is right for every other
request, and so broke **fresh** as the user sees it. We had written this down as the client's fault.

## The experiment

A toy server gave one version, changed it, and then misbehaved for 25 s in one of these ways. Eight releases
each had the first version in their caches. One run of each.

| The answer | `hf_hub_download` | `snapshot_download` |
|---|---|---|
| Silence | **stale**, but 0.36 asked again | waited |
| 503 with `Retry-After` | **stale** in six | **stale** in seven |
| 429 with `Retry-After` | **stale** in five | **stale** in seven |
| 409 | **stale** in seven | **stale** in seven |
| `102 Processing` every 4 s | **stale** in four | five failed, three waited |
| `100 Continue` every 4 s | waited | waited |
| 307 to the same URL, absolute | **stale** in six | waited |
| 307 to the same path, relative | waited | waited |
| The same, without end | 2.9 stops after 20, five run out of stack, two were still going after 90 s | failed |
| 404 or 424 with `RevisionNotFound` | failed | failed |
| 307 with no `Location`, and a body that is not JSON | failed, but 2.9 was **stale** | failed |
| 307 to `http://[` | failed | **stale** in three |

We had expected `Retry-After` to help the newest releases. They skip their retries if they have a cached file.

## The choice

**To make it wait: the relative redirect,** after seven seconds. `100 Continue` works as well, but keeps the
client on the node that is in trouble, and depends on every proxy passing it on. The redirect closes the
connection, so a load balancer gets another choice, and by then the node has failed `/health/ready`, which takes
three seconds. We left that figure alone. It is just longer than an election, and if all nodes failed it at
once, the balancer's own 503 would make every client stale.

The path carries a count, so that the wait ends after two minutes like any other.

**To make it fail: a redirect that cannot be followed.** `RevisionNotFound` gives a better message. But
`file_exists` turns it into `False`, and a job that believes its checkpoint absent may start again from nothing.
So the user sees `ValueError: Invalid IPv6 URL`, or `JSONDecodeError` from a snapshot, and the node's log has
the reason. It is ugly, it rests on behaviour that nobody promised, and so the tests try ten releases.

## What no server can fix

A node that is frozen, dead or out of the client's reach sends nothing, and the client falls back as before.
`force_download=True` turns that off.

## Where the guard goes

It was first put around two handlers, and [old names](bugs/stale_cache_under_old_name.md), [`/tree/`](bugs/stale_folder_from_tree.md) and
[a starting node](bugs/starting_gateway_stale_cache.md) all passed it by. It now goes around all that the clients' address serves.
