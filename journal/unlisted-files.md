# A purge takes only what was listed

A Trainer commits the same bytes as `model.safetensors` and as `checkpoint-30/model.safetensors`. `lfs-files` names only the second. So the recipe in
`huggingface_hub`'s documentation, to purge by folder, removed the published model from `main` and from its tag, with no warning.

| Option | Verdict |
|---|---|
| List an object once for each path | No. The request names only hashes, so the recipe would send the same one. |
| List the shortest path | No. It saves this layout and not `final/model.safetensors`, and the listing would change at the switch. |
| Purge the others, and answer 200 | No. An acknowledged purge would leave a file. |
| **Refuse the whole purge, and name the path** | **Chosen.** |

The rule for inline twins was a special case, so it became this one. That removed its exception, for a branch that has a file both inline and as an object, and the record
that every commit rewrote for it. In return a commit notes the sizes of its large files too, and a new tag counts like a new branch. A fence on every commit would have been simpler,
but a busy repository would starve its purges.

The price: to purge a file that has two paths, its owner first deletes one of them, or the tag that has it.

A purge of over 100 objects takes several transactions: if a commit
gives a later object a second path in between, the purge can be neither refused nor finished, so it stops with a 503 that says so.

## Bytes that move after a listing

An old checkpoint is listed, someone commits it as `best`, and the purge of its hash takes that. We first thought that nothing could tell this from a purge that means `best`. But the server knows what it has shown.

| Option | Verdict |
|---|---|
| Put the path into the id that the client sends back | No. Scripts compare that id with a SHA-256. |
| Refuse files that were committed lately | No. A leaked secret is such a file, and must go at once. |
| Keep the refs of each listing, and work it out again | Rejected, because a squash removes those commits, and a bucket has none. The first was wrong, and [it is now the rule](exact-removals.md#a-cleanup), beside the path that was shown. |
| A cookie | No. It cannot hold a page's paths, and is gone if one command lists and another purges. |
| Record the path and ref that each token is shown | Not enough. [A second ref](bugs/purge_takes_bytes_released_since_the_listing.md) can gain the bytes while those stay the same. |
| Record those, and every branch and tag that has the object | Chosen at first. It missed a commit that was replaced again, and made a listing quadratic. |

Processes that share a token share its last listing, since one may list for another. No new record is made while the metadata is full, and then the present listing decides alone.
