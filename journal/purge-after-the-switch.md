# A purge waits for the switch

## The problem

Until the switch the legacy hub orders commits, Tessera orders tombstones, and nothing orders both. A study of the 503 pages in `bugs/` put 52 down to
behaviour that was added on top of the hub, and 12 of the 70 open bugs. Seven of those were purges: `purge_passes_commit_on_its_way`,
`purge_misses_stalled_deletion`, `purge_misses_stalled_branch`, `same_title_hides_returned_file`, `restore_blames_forwarded_commit`,
`wide_commits_starve_a_twins_purge` and `purged_file_blocks_a_folder`. Each earlier fix had added a note, a mark or a fence, and a note expires by a timer.

## Options

The counts are the study's, of 624 migration scenarios and 101 outside cases.

| Design | Scenarios / cases that lose their premise | Verdict |
|---|---|---|
| Switch on the first write | 190 / 22 | No. An import of metadata took 3.1 s for 50 commits, 86 s for 5,000 and 100 s for 20,000 inline files. Whatever blocks a switch would block writes. |
| All rare writes switch first | 117 / 12 | No. A tag would be refused for days. |
| Notes for commits too | 13 / 2 | No. A commit that took the hub 15 s got a 503, and reads waited 1.1 s in place of 0.07. |
| Refuse only files of up to 10 MiB | Not counted | No. It closes four of the seven. |
| **Purge only after the switch** | 82 / 7 | **Chosen.** |

A purge queues its repository if the listing has not reached it, marks its jobs as in demand, and waits for up to 25 s. It never goes beyond the operator's orders.
Rights are judged again after the wait. Users lose the purge of a repository that may not switch yet; [a block](blocks.md) covers the urgent case.
Each forwarded commit loses a transaction and a scan before it is sent, and two of its three looks for tombstones. That was not timed.

`models/takeover.pml` is the study's model, with the gateway's own parent put back, since commits keep that. It holds in 4,005,343 states (2,649,759 without
the parent), and catches 16 planted bugs. One is the old purge.

## Wrong guesses

- The study would delete `forwarded/hiding.rs`. Half of it is still needed: an upload can end a stored tombstone while a read is under way. And a read looks for
  tombstones beside its look at the authority, so a switch, a commit and a purge can all come between the two. A read in a repository with purges now looks at the authority last.
- `ForwardedCommit` looked like part of the purge machinery, and was deleted. Late commits and unanswered deletions use it too. Since it stays, it still excuses
  a commit from `pushed-after-purge`, which spares upgraded sites the study's "any ref has moved". A commit whose mark was lost, or is under an old name, needs the waiver.

## A file that the hub has lost

A purge was the way past it, so there is a waiver, `missing-file`. A tombstone at the time of the waiver would again be one before the switch. A stored waiver that is
matched by its words would depend on the hub's error text. So the waiver marks the files that are being named. Each is tried once more, and is buried after the switch.
The job is struck off only after that, so a crash in between is made good. The waiver cannot be withdrawn, since the file's strand is gone by then; an upload brings the file back.

## Testing what no request can write

Some forty scenarios check that a tombstone follows renames, denials, drops and backups, each in a state of its own. One stored fixture cannot give them all, so
`old_purges.rs` writes the records that 020d30f wrote.

## A second look

We tried again, on paper, to serve a purge before its repository is ordered to switch. [A quiet seal](quiet-seals.md) could fence the tombstone as it fences a switch. But a commit that was sent earlier can still land later, and name the file.
A switch drops such a commit and applies it anew. Without a switch the hub keeps it, and its sender is owed either a file that has gone or a refusal of a commit that exists. That is `purge_passes_commit_on_its_way` again.
To switch the repository unasked would take away the operator's way back. So the 409 stays.
