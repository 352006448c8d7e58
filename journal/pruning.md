# Pruning and squashing

**The problem.** An estate that takes a checkpoint every hour must drop old ones, and the only way was to purge by hash. A study of real clients showed what that does.
A Trainer commits the same bytes as `model.safetensors` and `last-checkpoint/model.safetensors`, and `huggingface_hub`'s own recipe, to purge by folder, took the published model from `main` and from its tags.
Such a purge is now refused, which is safe, but leaves the user to work out what may go.

## What goes

| Option | Verdict |
|---|---|
| Rewrite history, as git does | Commit ids are pinned in users' code, and a migration promises to keep them. |
| Have the collector mark from kept commits, as lakeFS does | Every acknowledged upload is a root. An object that git-lfs pushed for a forge is in no commit, so this would delete it. And a mark would have to read every tree. |
| Purge what commits name, less what kept commits hold | Chosen. Tombstones, old URLs, renamed copies, quotas, the file log and restores are all those of a purge. |

`--keep-days` also keeps the parent of each recent commit. Without that, a model that was the head for a year would go an hour after it was replaced, when most of its readers have just pinned it.

## Racing a commit or a tag

A counter that every commit rewrites would cost each push a write, and a busy branch would starve the prune. A condition on every ref cannot see a ref that is new.
The purge already had what was needed: commits rewrite a record for each size of file that they add, and new refs one for all sizes. So a prune reads those, then the refs, and purges on condition of them.
A push and a pull make no call more. A change of the standing rule rewrites the same record, so a worker that sleeps for a week cannot apply a rule that has been removed.

Checkpoints all have one size, so each push does break the fence. To read the whole history again each time could take longer than the gap between pushes. So history is read once, and after that only the commits above heads that were searched already.

Each planted bug of `models/prune.pml` is caught. The simulation halts a prune at each of its calls while one of seven writes passes, and each of those writes while a prune passes, with and without a lost answer.

**A tag that comes just too late** at first succeeded, and lacked the file. That gave users half a model, and [it is now refused](exact-removals.md#a-pruned-file).

**Imports** write commits first and refs later, and a recovery writes its refs one by one. A prune in between would take the files of a head that is about to exist. So until the legacy hub is released, commits that no ref reaches name nothing in a migrated repository, and a recovered one is refused.

## Unfinished uploads

A Trainer's broken push left a gigabyte that nothing showed. Taking such files by default would delete what git-lfs keeps here for a forge, so every prune counts them, and only `--uncommitted AGE` takes them.
It is no part of a standing rule, whose stored form would have to change. The same fences serve, but refs are no longer enough to look at: a file may be committed on a branch that is deleted before the prune looks again.
So that search also reads the commits that are new. The model has that rule, and a planted bug for it.

## What it would free

The sum of the files' lengths is wrong by the whole factor of deduplication. In the scenario's example it is 24 MiB, the repository alone shares 8 of those, and another repository 8 more.
A dry run of the collector would be exact, but marks the whole store. Instead we take the chunks of the files that go, and subtract other roots from them, so memory is bounded by the prune and the search may stop at any time with an upper bound.
We first meant to give users that figure too. But chunks are shared across accounts, so it would tell anyone whether a stranger stores a guessed file. Users get the bound from their own repository.

## How long it takes

These are single runs of a development build, on an embedded store and a busy machine, so they only show that nothing is out of proportion. Each commit had two new files of 8 kB.

| Commits | Dry run | Prune | Prune, while files of that size are committed without a pause | Undelete of those files | Undelete of the repository |
|---|---|---|---|---|---|
| 10 | 0.05 s | 0.17 s | | 0.18 s | 0.32 s |
| 1,000 | 0.10 s | 0.24 s | 0.48 s, with 9 commits | 4.5 s | 2.1 s |

Files come back 50 to a request, so that the audit log names them all, and each request lists the repository's remains again. That probably explains why they take longer than the repository.

## Standing rules

A rule lies in its repository's partition, because it must change in one transaction with the fence. Idle workers must not poll, so one record in the first partition says that any rule exists, and is announced by the signal.
Until then a worker reads it once at its start and once after each signal. Afterwards it makes two calls about every ten minutes, and one worker scans the table each hour.
Applying rules at the start of each collection would have needed none of that, but a quota would then be freed only daily.

## Squashing

A squash is one transaction, which makes a commit with no parent and the head's tree. It purges nothing, so that there is one way in which files go.
Reading the code that walks history turned up a wrong answer that it would have caused: `curl -C -` may resume on a branch only if no ancestor has other bytes at that path, and a squash removes the ancestors. So a squash leaves a mark, and such a history counts as overwritten.
One limit stays, as for a branch that is made again: a commit that a client sends a second time is not recognised across a squash.

## What a second reader tried

On etcd and Ceph, a squashed repository was duplicated by its owner and by a stranger, renamed, pruned and collected with no grace. Heads and tags read back, the stranger got only what refs reach, and `check --read-data` passed.
During a rolling upgrade from 020d30f, prunes, rules, squashes and renames were all refused. But users were told that the metadata store was unavailable, and a squash was first held for two minutes. Each now gives the reason at once.
[A rename](renames.md#what-a-second-reader-found) also let a standing rule take a file that had just come back.
