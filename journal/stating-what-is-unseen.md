# What `verify` cannot see, the operator states

`verify` used to guess where the hub could not answer, or printed a note and released the hub anyway. Each guess was a known loss. Now it fails, and the operator supplies a list or a waiver.
The limit is that a healthy hub with an operator's token must need neither.

| Was | Is |
|---|---|
| An inventory as long as the listing proved the token | The waiver `unproved` |
| `main` won a tie for the default branch | The block `default-branch` |
| A token known by its hash got a note | It fails, like one that cannot be decrypted |
| A file that was given up was never asked for again | It is asked for in each run |
| A late commit's purged file went unmentioned | `pushed-after-purge` |
| Old names were to be fetched with `curl`, and tokens were not listed at all | Both are entries of the inventory |

## What the limit leaves open

An old name or a token that no gateway has met, and that is in no inventory, is still lost. A hub that has one answers exactly as a hub that has none, so to fail for it is to fail for every hub.
We considered demanding an inventory once the hub has been seen to redirect a name. But a rename through a gateway is healthy use, and a hub with one unused old name would still pass.

Three notes stay notes, because nothing that a commit names is lost: a purge that an earlier release made before the start, a token that lacks rights where it could not be tried, and the owners without a token.

## The stand-in hub

With the tie's guess gone, the laboratory's hub without git would have blocked every repository with a fresh branch. It stands for a hub that has git, so it now serves the file `HEAD`, as git's dumb protocol does, and Tessera asks for that file when
the list of refs names no default. This is a change of the laboratory, and no gain on a real hub that has no git at all: there such repositories wait for a commit, or for `waive '*' default-branch`.
To let the stand-in advertise its refs would have made the import believe in a git that cannot be fetched from.
