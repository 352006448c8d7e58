# Trying the legacy hub once

**The problem.** No replica answers a write, so Tessera learns where a branch stands from the way in which the hub refuses an impossible commit. That rests on two habits of the hub, and
each node found them out on users' repositories. A hub that checks no files [kept a stray commit](bugs/lenient_hub_is_sent_many_commits.md) from each node. One that checks files before
parents [confirmed any head](bugs/stale_replica_skips_a_copy.md).

**The rule.** The hub is tried in a private scratch repository of the operator's: a real commit, two reads of it, an impossible commit with a wrong parent and with the right one, and a branch that exists.
That is 11 requests. The finding is stored, and any change of the hub's addresses removes it.

| Finding | Impossible writes to users' repositories | A writer's `paths-info` | The first `migrate start` |
|---|---|---|---|
| None | Sent | Answered | Goes on |
| Reads lag | Sent, since they are the defence | Answered | Needs a waiver |
| It makes such a write, or hides the parent | None | Needs a waiver | Needs a waiver |
| It refuses the scratch repository | None | Needs a waiver | Goes on |

Without probes, every other check takes the careful side: a commit is sent although it seems to change nothing, and a doubtful ref blocks the switch.

## When

| Option | Verdict |
|---|---|
| As the first node starts | An operator who only wants `migrate plan` would have written to the hub. A node could also not start while the hub is down. |
| Only at `migrate start` | Gateways probe from the cut-in on, which may be months earlier. |
| At the first probe, and at the first `start` | Built, and undone. Two scripts of earlier bugs broke: one holds every commit during `start`, and one makes every list of refs false and expects `start` to go on. No check needs the finding until a probe is due. |
| At the first probe | Chosen. `start` tries again only a hub that has failed, and stops if it fails again. A hub that is never probed is never tried. |
| At the first probe, and at the first `start`, which waits only so long | [Replaces that](bugs/start_never_tries_the_hub.md). |

## What else was decided

- **A flaw must show twice.** One false answer would otherwise be stored for good, and turn the probes off.
- **A 5xx to the impossible commit is a flaw,** since a sound commit has just succeeded. At first it gave no finding, and one held request made 80 scratch repositories in 30 s. Any other error now pauses the trials for five seconds.
- **The repository is hidden by its name,** which ends in a checksum, in the one client that all listings pass. So a node that dies leaves nothing that is shown, migrated or verified. The next trial deletes it.
  A record of the name would not have survived a restore.
- **No lock.** Two nodes may try at once. The first to finish deletes the other's repository, and that one then finds the stored result.
- **A probe that lands all the same** is stored as a flaw, so the whole store leaves one stray commit, and not each node.
- **Before format level five nothing is tried,** since an older node would list the repository. Probes are sent as before until the upgrade ends.

We expected to delete the first of `truly_stands_at`'s two probes, which shows that the hub looks at the parent. It stays: a repository may refuse all commits for reasons of its own, and that would confirm any head.

**What remains.** A hub that changes its habits after the trial, or treats one repository differently. Run `migrate attach` to have it tried again. No real hub has been tried.
