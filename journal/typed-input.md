# What people type, and defaults that did harm

## The problem

Three scripts showed input that was misread without a word. `--rate 56Gb/s` gave the legacy hub eight times the load that was allowed,
since units were compared without regard to case. `import-tokens` took any two words for a token and its user, so a byte order mark or quotes locked
a user out, and the heading `token user` became a valid token. `start --account ada,bob` ordered one account of that odd name, while `wait` sent the
same text in a query, where it was split; so it found two real accounts with no jobs, and exited with 0.

We then read every parser of the command for the same kind of fault.

| Input | Was | Now |
|---|---|---|
| `56Gb/s`, `56Gbps`, `56Gbit/s` | bytes, or refused | bits |
| `50mb/s` | bytes | refused: it may mean either |
| `2gb` or `2Gb` as a size | bytes | the same, since nobody gives a size in bits |
| `15M` as a time | 15 months, also for a token's expiry | refused |
| A secret, an inventory, settings or tokens with a byte order mark | the mark was part of the text; UTF-16 was refused | decoded by one call of `encoding_rs` |
| Tokens with quotes, commas, a heading, swapped columns, or two users | imported | refused by line, before any is sent |
| `--account a,b` | one name | two; the node refuses an empty name, or one with a separator |
| `wait` for what no order concerns | exit 0 | "there is nothing to wait for" |
| `--only ada/x,y` | a repository named `x,y` | refused |

Splitting `--only` at commas was our first thought, and is unsafe: `ada/x,y` would give all of the owner `y`.
Stripping quotes from tokens was another. A wrong guess there shows only when the hub is off, so we refuse.

## `push` published too much

It sent `.env`, and followed links out of its folder.

| Option | Why not |
|---|---|
| Send the `.gitignore` to the hub, which matches it for huggingface_hub | The request carries each file's first 512 bytes, which is all of a secret. And the hub matches from the repository's top, so `/cache/` is wrong for a folder that is pushed to `run/`. |
| Skip ignored files while walking | A checkout often ignores `*.safetensors`. Its next push would leave the old weights on the branch, and report success. |
| **Match here, and spare the paths that the branch has,** as git does | Chosen. It costs two requests, and only if a rule matches. |

A *new* ignored checkpoint is still left out, so the result names what was, also with `--quiet` and `--json`.
A link that leads out is refused and not skipped, because a snapshot in huggingface_hub's cache is nothing but such links.
Both change what a script does, so both have an upgrade step.

## Acts that cannot be undone

A bare `migrate start` and `gc run --grace 0s` ask first, but only on a terminal, so that scripts go on working.

A node on a disk that was not mounted made an empty store and called itself ready. `--expect-store` could have taken the store's id, but the cells' claims already
catch a *wrong* store. Only a missing one was unguarded, and a yes or no can stand in a file that is written before the store exists.

## What a second reader found

| Found | Now |
|---|---|
| `private/` followed by `!*.json` published `private/key.json`. The library's `matched_path_or_any_parents` lets a file's own rule win; git does not. | A path is judged from the top down. |
| A `.gitignore` in a subfolder was not read, and a link to `.env` or `.git` published those under its own name. | Both count. So `latest -> checkpoints/100` is left out, and named, if `checkpoints/` is ignored. |
| A rule that PowerShell's `>>` had appended in UTF-16 matched nothing. | Refused. A whole file in UTF-16 is read. |
| `NULL ada`, from a database's export, made `NULL` a token of ada's. So did the heading `api_key username`, and swapped columns with a token of 40 hex digits. | Refused. A list of words cannot catch every heading; a least length would, but a hub may have short tokens. |
| An empty inventory checked nothing, and the hub was released. | Refused. |
| `--expect-store` left a new operator's token on the mount point. | It looks first. |

A dangling link or a name that is not UTF-8 still stops a push inside an ignored folder, since the walk must look there for paths that the branch has.
