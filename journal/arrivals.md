# A commit's arrival, in place of its date

**The problem.** Prunes by days, the guard against retries, the wait of an upload and the return of a purged file all read `Commit::date`. Since git is served, a client chooses that date, and a legacy hub that speaks git passes such dates on. Six scripts showed it, of which four lost files or a push.

**The rule.** A commit records how and when it came (`catalog/src/arrival.rs`), and every move of a branch records the head that it leaves. A commit that is made here does both with one byte: its date is ours, and its parent is the head that it leaves. A push, an import, a squash and a deletion write a `DeletedHead`.

| Option | Verdict |
|---|---|
| Spare that record if the old head is the new one's parent. | No. One old commit that is pushed alone, or a fast-forward to a commit that came long ago, would lose it. |
| A table of arrivals. | No. A field at the end of the commit's record needs no second read, and goes with every copy. |
| A `DeletedHead` for each commit of the API too. | No. It would cost the commonest write one more record, to say what its commit says. |
| Let each prune date what has no record, as it did for deleted branches. | No. An idle repository would free nothing for D days after its first prune, and a dry run wrote records. That code is gone. |
| **Whatever has no arrival counts from the upgrade.** | Chosen. One record says when the store reached level six (`catalog/src/upgrade.rs`). Arrivals are recorded only from then on, since an older node moves branches silently. |
| Believe the dates of old commits that the API made. | No. Nothing marks them after a rename, and a push could have moved a branch between two of them. |

A head that a branch has merely passed is marked so, and a cleanup's listing leaves it out. Otherwise each push would lengthen every listing's record.

Two decisions use the earlier of a commit's date and its arrival, because that errs on the safe side in both: a commit ends an upload's wait, and a file that has returned makes no new commit, only if both times agree.

**A wrong guess.** `lastModified` was first made the time of the push. But a reproducible build that is dated 1970 then led the list, which no hub that is built on git does. It is now the commit's date, but never later than its arrival. A client can thus move only its own repository, and only down.

**Before the switch** the legacy hub's log has only dates. The guard against retries now reads 40 commits whatever their dates, and 200 if the fortieth is recent. So 40 old commits that are pushed over a first try still hide it there.

**Costs.** After the upgrade, and after an import, `--keep-days D` frees none of that history for D days. A push writes one more record. A commit of the library's on an idle branch reads its head's record once on each node, where the ref's date used to spare that. None of this was timed.

**Not mended:** files that an earlier prune has taken, once their grace is over.
