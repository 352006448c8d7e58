# When the legacy hub denies a repository, or goes backwards

## The problem

Version 0.1 believed every answer of the legacy hub. A review with running processes showed what that cost:

- One false `RepoNotFound` retired our copy. The collector then freed it, and the tombstones of its purges went
  with it, so a purged file was served when the hub was right again.
- One stale or empty list of refs under the seal moved a branch back or deleted it, although the newer commit had
  already been imported.
- With no fault at all, a commit that a gateway had acknowledged stopped reading by its id at the switch, if its
  branch had been deleted first.

**Why our checks missed it.** The model, the simulation and the stand-in all had a hub that may be slow, may fail and
may lose a reply, but never says anything untrue. The model also had no deletions. And no checker asked for a commit by
its id after deleting its branch.

## A repository that is denied

| Option | Why not, or why |
|---|---|
| Ask again, or wait a while, before retiring | A hub on an empty directory gives the same false answer for as long as nobody notices. Any waiting time is a safety argument that rests on a clock. |
| Ignore denials, and keep the record | Before `migrate start`, users may really delete a repository on the hub and make another of that name. It must then inherit nothing, least of all the first one's visibility. |
| **Set the copy aside** | The name stops leading to it and nothing else changes. It costs the space of repositories that were really deleted behind our back, until the operator drops them. |

The copy returns, under its old id, when the hub shows its `_id` again. Only two things retire it: a deletion that a
gateway forwarded and the hub confirmed, and `tessera migrate drop`. A confirmed deletion is remembered, so a stale
replica cannot bring the repository back.

We weighed retiring a copy when the hub denies it and a forwarded deletion has an *unknown* outcome. That would be a
legal order of events. But a user whose deletion got a 503 may go on using the repository for a month, and one false
denial would then destroy it. So such a copy is set aside too, and only stops blocking the migration. Its name is free for a creation
[unless it has taken a commit since](bugs/empty_hub_lets_a_creation_shadow.md).

After the start, nothing but a gateway can rightly end a repository. So one that vanishes then keeps its name reserved
and its job blocked. Our first plan was to adopt whatever the hub showed in its place, as before. But the newcomer could
switch, and the real repository could then never return.

Before the start a newcomer must be adopted, and it may be the same repository under a false id. It therefore inherits
the purges if it has the same date of creation and a commit that the first one had, and the hub lists the first under no other name.
By the same rule, a purge is also made in the copies that are set aside. We first copied only the tombstones to those, and a test showed that the record of *when* the purge
happened must go with them.

## A name that seems free

After the start a new repository is born switched, and would hide a legacy one for good. So a denial must agree with our
own records, with what the creator's own token is shown, and with a listing. The operator's token must also be allowed
to write to what it sees, and the listing must not be empty while we know of repositories.

We first let the creation collide with whatever record it found afterwards, and judged the race with a second denial
too narrow to matter. The simulation met it on its first seed. The name is now claimed on condition of the record that
was checked.

That leaves a hub which has never shown the repository to us, hides it on every route, and gives no other sign of being
wrong. No read can tell that from the truth. The simulation's story of lies, whose estate has one or two repositories,
reaches this case. Forwarding the creation would get a 409 from a hub that only hides the repository. We did not do
that, because a hub on an empty directory would accept it, and because new repositories would again be born on the hub.
Nothing is destroyed in this case: the hub keeps its repository, `verify` fails and names it, and
[`migrate recover`](second-answers.md) copies it.

## Refs that go backwards

| Option | Why not, or why |
|---|---|
| List twice and compare | A stale replica is stale twice. |
| Never accept a ref that moves back | Users delete branches, and make them again, through gateways. |
| Keep our own copy of the refs, updated by each forwarded write | Writes land on the hub in one order and are recorded in another, and a write with an unknown outcome may land at any time. |
| **Record facts, and count what could undo them** | It needs no order between writes, and never refuses a true listing. |

A fact is "this ref reached this commit". It comes from an earlier import or from an acknowledged write. It carries the
number of the ref's deletions that had *ended* before it was observed, and it holds while no more than that have *begun*.
A deletion is recorded before it is sent, so whoever sees its effect finds it. We chose one record for each deletion
over a counter, because an increment whose reply is lost cannot safely be repeated.

A forwarded commit used to be followed by a read of the authority. It is now followed by one write instead, which
records the commit on condition that the authority is unchanged. So it costs no more round trips, but one more sync. We
have not measured that. Workers delete these records as they import the commits, so a seal checks only the last few.

The same records keep commits that no ref reaches. Each is imported by its id, and so is the head of a branch that is
deleted through a gateway.

When we know nothing yet, a listing is still compared with the head that the hub gives in the repository's description.
A side branch that is stale in *every* listing, and that no gateway has written to, is left for `verify` to find.

## Bytes pushed directly after a purge

The hub knows nothing of purges, so before the start a user can commit a purged file there again. Lifting the tombstone
is what that user wants. But a commit that only moves the file looks the same, and the file may be a leaked secret. So
the switch is blocked until someone uploads the file through a gateway, purges it again, or waives the obstacle. A purge
before the start records the hub's heads, so that "later" needs no clock. A push of the same bytes to the same path,
beside other changes, leaves no trace on the hub, so [any direct commit that holds the file](second-answers.md) now counts.

At first every later commit was a suspect, and that blocked healthy repositories: see [the review](legacy-review.md).

A commit that carries a purged file inline used to lift the tombstone first, and could then be refused. Then the commit
was made first, and [could stay half applied](bugs/commit_of_purged_inline_is_half_applied.md). Now the two go together where they can.

## Writes that go by name

The hub's routes take names, so a write that stalls can land in the next repository of that name.

- An upload's last piece is held back until the name is seen to stand for the same repository. Before the start this
  costs one more request to the hub.
- A commit with inline files to a private repository, before the start, is given its branch's head as `parentCommit`,
  which is the only condition that the hub offers. If it loses the race for the branch, it is sent again with the new
  head. We first sent it without one after four losses, which gave up the protection whenever the branch was busy. A
  commit to a branch that does not exist has no condition to carry, and [is handled otherwise](second-answers.md).

## Two answers that were wrong, and one that is not

A commit that missed the switch was acknowledged if its repository had been deleted since. But a rival may have been
acknowledged here with the same `parentCommit`, and only one of them may succeed. It now gets a 503.

A commit that missed the switch was also acknowledged if the hub's refs suggested that its branch had been deleted. One
stale listing lost it in that way. Now a deletion must be possible by our own records, two routes must agree, and the
commit is imported by its id.

The remaining 503, for a write that stalls across a switch, hides no loss. The write was never acknowledged, and the
answer says that its outcome is unknown. If it did land on the hub, `verify` reports it and keeps its commits.

## The checks

`models/switch.pml` has two new stories and ten new planted bugs. Each is also planted in the product, and caught by a
scenario in `lab/scenarios/tests/migration/backwards.rs` or `denials.rs`.
