# Tags, and other uses that stricter answers broke

## The problem

Release 020d30f stopped making up fields and ignoring options. A script then tried what the documents of 89b5310 allowed, on one store before and after its upgrade, and 14 uses had changed for the worse.
The commonest was to iterate `model_info().tags`, which had become `None` for any repository with a card. The npm client also got wrong answers: `fileExists` was false for every file, and `countCommits` was 0 for 3.

## Tags

| Option | Verdict |
|---|---|
| Always an empty list, as in 89b5310 | Our first plan, and false. `if "keep" not in info.tags: delete()` would delete a model whose card says `keep`. |
| Store tags with each commit | A new stored format, and no answer for old commits or before the switch. |
| **Read the card when a description is asked for** | Chosen. |

A gateway reads each version of a card once, and keeps its tags in 16 MiB of memory. A snapshot begins with the same request, so it waits for that one read, for at most two seconds. Before the switch
that read goes to the legacy hub. We did not time it. A listing would need a thousand such reads for a page, so its `tags` stay `null`.
The YAML library's defaults read the tag `no` as `false`, which a test caught. Its limits on depth and aliases are why we chose it.
A second reader got a false empty list from three valid cards: one with 150 aliases of one anchor, one with a tag like `1e999`, and one with over a MiB of YAML. The first two are now read, and the third gives `null`.
Those limits were also too wide: a card of 2 kB whose aliases multiply raised a node's peak memory from 78 to 418 MB. Aliases may now repeat a twentieth as much.
A crafted `tags` of 200,000 maps, in 800 kB, still takes 200 MB for half a second, which no budget counts.

## The rest

| Use | Decision |
|---|---|
| `disabled` | False again once Tessera has authority, since it disables nothing. |
| `fileExists` | `/raw/` is served. |
| `countCommits` | `X-Total-Count` is a commit's height plus one. Before the switch it takes the legacy hub's whole history, so it is given only where it is free, or for `limit=1`, as that client asks. |
| A commit named by 4 to 6 digits | Stays refused. Allowing those with a letter would still take the missing branch `a100` for a commit. |
| `lfs-files` for readers | Stays refused. The documented list has uncommitted uploads, which a reader must not find. Trees give the rest. |
| `sort=downloads`, `filter`, a creation's `license` | Stay refused. They had only been ignored. |
| `curl -C -` after an overwrite, a purge of bytes that are also inline, 409 for an early duplicate | Stay as they are. Each earlier answer could mix or lose a file. |
| `config` away from its certificates, a lease of under a second | Stay refused, since `serve` would refuse them. |
