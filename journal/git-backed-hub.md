# A legacy hub that is real git, and comparing every answer

## The problem

Version 0.1 was tested against two legacy hubs, and we had written both. They shared no code with the product, but they
shared our beliefs: history is a line, a revision is a branch, a tag or a full id, the default branch is `main`, and
`siblings` is complete. A review imitated the real Hub instead, and lost commits and files while `verify` passed. No
amount of random testing could have found that, since our hubs could not hold a merge.

Our checks had a second gap. They asked whether each acknowledged file could be read after the switch. They never asked
whether each *question* still had the same answer, so a short commit id or an old name could stop working unnoticed.

## The hub

| Option | Why not, or why |
|---|---|
| Teach the stand-in merges and tags | The order of `git log` and the rules for names would again be our own belief. |
| Use a git library | It would bring another implementation's order and rules, and no server for clones and pushes. |
| Run Gitea or Forgejo | They do not speak the Hub's API, and Debian 12 has no package of either. |
| A new server around the `git` program | It would repeat the stand-in's access rules, uploads, paging and injected trouble. |
| **The stand-in's routes, with each repository's history in git** | Chosen. `History` is either the old line of commits or a bare repository. |

Git makes the commits (`fast-import`), resolves names (`cat-file --batch`), orders history (`rev-list`) and serves
clones and pushes (`http-backend`). Only commits are cached, so a push needs no hook. The old history stays as the
default, because benchmarks seed far more repositories than we could run git for.

What git does not decide is in `Quirks`: the redirect for small files, the cut in `siblings`, whether a tag hides a
branch, and so on. These are still imitations of public reports. Nothing here was measured against the real Hub.

## The comparison

`lab/scenarios/tests/migration/comparison/` builds four repositories from a seed, with merges, forced pushes, unrelated
roots, clocks that run behind, annotated tags, pull requests, awkward paths and pointers written by hand. It asks a few
thousand questions of the hub, of a gateway before the switch, and of that gateway with the hub turned off. The answers
must be the same, and `verify` must pass. `TESSERA_SEED` tries other histories.

On version 0.1 no repository switched. Beyond the cases that the review had reported, it showed these:

- A pointer with the wrong size broke downloads *before* the switch too, and gave ranges a false total.
- In a repository whose default branch is `master`, `revision/main` answered 200 with no commit.
- `pointerSize` was worked out from the hash and the size, which is wrong for a pointer with other line ends.

Some things may differ, and `answers.rs` lists them: where pages end, the order of listings other than history, a
folder's `oid`, and the status for a range of an empty file. We first required `lfs-files` to name the same path for a
file that has several. That was a wrong guess: the protocol does not say which, and we were comparing with a choice of
our own hub's. Any path that the file has had is now accepted.

## Two decisions that it forced

**Pull requests and converted copies are imported, and can only be read.** People load models with
`revision="refs/pr/1"`, and tools read `refs/convert/parquet`. Leaving them behind would break those at the switch.
Storing them as branches or tags would need no new kind of ref, but git allows a branch that is named `refs/pr/1` as well,
and users could then move them. So `RefName` has a third kind. The operator still has to waive `pull-requests` or
`convert-refs`, because nobody can merge or refresh them afterwards.

**An unusual pointer's length has a record of its own.** A field in the tree would have changed the stored form of every
tree, for a number that nearly always follows from the others. A file whose blob id is not that of the usual pointer is
the only kind for which the record is written or read, so other listings make no further call.
