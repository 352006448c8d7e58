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

Two limits remain. The server does not know which listing a client saw, and judges by the present one. And a purge of over 100 objects takes several transactions: if a commit
gives a later object a second path in between, the purge can be neither refused nor finished, so it stops with a 503 that says so.
