# A second look at the legacy hub's false answers

The first fixes ([absence](absence.md), [verifying](verifying.md)) made Tessera doubt the legacy hub. A review by someone
who had not written them asked two questions. Which healthy histories do those doubts now block? And which answers are
still believed? Nothing here was measured for speed.

## Healthy repositories that were blocked

**Commits after a purge.** Torture left two repositories blocked with `pushed-after-purge`, although nobody had pushed to
the hub directly after a purge. Every commit that the heads at the time of the purge did not reach was a suspect. Three
innocent kinds met that rule: an empty commit through a gateway, a commit that a purge had overtaken, and the commits of a
branch that had been deleted before the purge. Each now has a scenario.

We guessed that the run had met one of those, fixed them, and the same seed failed again. Its history showed a fourth
cause: a purge long after the start, on a gateway whose clock had jumped. A purge with no recorded heads was taken for
one of version 0.1 and judged by its date. A purge after the start now leaves a record that says so.

For the first three, we weighed these options:

| Option | Why not, or why |
|---|---|
| Compare the commits' dates with the purge | A commit's author chooses its date, and git pushes old commits. |
| Stop looking at commits made after the start | No record says where the refs stood at the start, and the race with a purge comes before it. |
| **Mark each commit that passes through a gateway** | It is one more small record in a transaction that was made anyway. |

A purge also records the heads of deleted branches, and a ref that was created through a gateway is not blamed for the
history that it was created with. A gateway that dies before it marks a commit can still cause a needless block, if a
purge of one of that commit's files overtook it.

**A repository that its owner deleted directly, before the start.** It failed `verify` until the operator dropped it,
because a hub that has lost its disk gives the same denial.

| Option | Why not, or why |
|---|---|
| Pass if the hub lists anything | Users make new repositories on an empty hub. |
| Pass if the hub has an older repository | This is sound, and is used. But dates are whole seconds, and the deleted one may be the oldest. |
| Allow a margin in those dates | Then the verdict rests on how soon the disk was lost. |
| **Remember a few other repositories that the hub had at the time** | If one is still there with the same `_id`, the disk was not lost. On a hub with more than four repositories, a node lists the first pages at most once a minute, and only before the start. |

A private repository needs more, since a token that has lost its role is denied only those: the token must be allowed to
write to a neighbour by a right that would cover both. The same records corrected a mistake in the other direction. We had
argued that an empty hub does not make new repositories under the old names. But an hourly script begins by creating its
repository. A successor now explains nothing if the neighbours have vanished too.

This evidence cannot tell a deletion from a hub that was restored from a backup older than that one repository. The copy
stays set aside in either case, and `verify` names it in a note.

**A token that lost its role for a few seconds** was recorded as not being an operator's, and `verify` then failed for ever.
The record now counts only while the token still cannot see that repository.

**A terse `whoami`.** A token that belongs to a service may get an answer with no name, or a 404. `start` failed on both.

**A repository that returned during its switch** lost its record of progress, and then failed `verify` for ever. The
worker now starts over when that record has gone.

## Answers that were still believed

**A short list of files.** A stored commit never changes, so one listing that lacked a file took it out of `main` for good.
`verify` noticed, but could not mend it. Listing every commit twice would double the commonest request of an import. So we
repeat only the listings of the newest commits, and those that lose a file or add nothing, until two agree. An older
commit whose listing lacks only some of its new files was left for `verify` to report, until [every listing was confirmed](second-answers.md). A gateway cached such a listing
too, and now reuses one only when two readings have agreed.

**Silence.** Once the hub had been listed to its end, a name with no record was taken to be free if the hub failed, or took
two seconds. The simulation showed a 404 for a repository that existed, after a listing of an empty hub. Never believing
silence would stop the creation of repositories whenever the hub is down. Now an empty listing vouches for nothing, and
the hub counts as silent only if it also fails to answer `whoami`. The simulation had been given an excuse for this 404, and
no longer has it. With the hub off, each request for a missing name then waited two seconds. So a node that has just
found the hub silent gives it only a tenth of a second, for the next half minute. Silence now counts
[only once `verify` has passed](bugs/silence_hides_unlisted_repository.md).

**A `verify` that passed without proof of the token** stopped gateways from asking the hub about unknown names, although it
did not allow the hub to be turned off. After a round against an empty hub, every repository was therefore hidden when the
disk came back.

**A refusal of our own token** was passed on as the user's fault: a 400 for an upload that then took effect, and a 409 for
a creation, which `create_repo(exist_ok=True)` takes for success. Both are now held, or get a 503.

## Why the earlier checks missed these

Each fix came with tests of the lie that it was meant for, and few of a healthy history that resembles the lie. The
simulation and torture lie about repositories and refs, but never about a commit's files.
