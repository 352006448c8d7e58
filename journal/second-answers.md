# The false answers that were still believed

Two reviews ([absence](absence.md), [a second look](legacy-review.md)) left a list of cases in which the legacy hub could still make
Tessera lose something or answer wrongly. They were known from reading the code, and each was first written as a scenario. Nothing
here was timed.

**Why our checks missed them.** The simulation and torture lied about repositories and refs, and never about a commit's files. The
simulation's clients did not create a name that the hub had never shown, because no right outcome existed. And one scenario
required the loss of a purged file's second push, under the name of "other commits block nothing".

## A commit's files

A listing that lacked one of an older commit's new files was imported as it was. We had repeated only the listings that looked
suspicious, and a route that is wrong for a few seconds is wrong twice.

| Option | Why not, or why |
|---|---|
| Compute git's id of the root tree | It would be a proof, but the hub does not give that id. |
| Ask the parent about each path that its child adds | It misses a file that is left out of every listing. |
| List every commit twice | It does not help against a route that stays wrong. |
| **Compare every listing with the commit's `siblings`** | It is one request to another route, and replaces three rules about which listings to repeat. |

`siblings` may be cut short, so it never supplies a file. Where the two differ, `paths-info` decides, and the commit is also listed
again. So an older commit costs one more request than before, and three more on a hub that cuts `siblings` short. `siblings` cannot skip
unchanged folders, so an older commit with more than 1,000 files is only listed twice. Writing this showed a second fault: the parent of a
side branch was listed again without any check, and a false answer there would have corrupted the child.

If every route is wrong, `verify` stores the commit again. We first meant it to believe the hub. But then a short listing during `verify`
would remove a file that had been imported rightly, so it only adds files unless the operator agrees to more. Nodes cached a commit's
tree for ever. That cache is now keyed by a record that every read already fetches, so a correction costs reads nothing.

## A commit's history

We then asked which other single answer the import believed, and found the list of commits. One list that ended early made the newest commit
a first commit, and all before it was lost. One that lacked a commit made its neighbour look like a merge. No second route gives history, so
the top of each chain is asked for twice, and so is the parent of each merge. The other listings already confirm each other. That is one more
request for each pass that finds new commits. A route that stays wrong still gets past the switch. `verify` then imports the missing commits,
and fails until the operator accepts that the log is not rewritten, since users' later commits record their places in it.

`verify` also compares the refs with the head that the hub gives by another route, so stale refs no longer hide a late commit to `main`.

## A purged file that is pushed again

The hub keeps a purged file in its tree. So a direct commit that pushes it again to its old path is identical to one that leaves it alone.

| Option | Why not, or why |
|---|---|
| Bring the file back | It may be a leaked secret. |
| Delete the path on the hub when it is purged | That adds a commit to every branch, and Tessera never deletes legacy data. |
| Refuse purges before the start | A leaked secret cannot wait. |
| **Block the switch for any direct commit that holds the file** | It needs a purge and a direct commit, both during the cut-in. It also removed the comparison with each parent. |

The wider rule made two innocent kinds of commit look direct. One whose gateway died before marking it is now recorded by its title before it
is sent, only in a repository that has had a purge. One that was marked in another copy of the repository, under a false id, was found by an existing
scenario. A client that sees nothing to change sends no commit, and no rule can find that. So `verify` names every purge from before the start.

## Two repositories that swap their names

A third review asked what a read gets wrong when its record is out of date, which it may be until `migrate start`. If two repositories had swapped
names on the hub, each was read with the other's purges: a purged file was served, and a sound one got a 404. A resolve had always been open to
this. A request by hash became so when we stopped confirming its record, to spare the hub. Earlier scenarios renamed only to a name that was free.

| Option | Why not, or why |
|---|---|
| Confirm the record for every read | It doubles the requests to a hub that is at its limit. |
| Do so once anything has been purged | On a large hub that is true within hours. |
| Confirm only a repository that has purges | It misses the purged file that is served, since the record that is used has none. |
| **Mark each purged hash, and confirm a read that meets one** | It costs one more read of metadata, made beside the others. A listing already states the hub's id, and needs no mark. |

A file that someone has purged anywhere now costs the hub two requests for each read, until the start. The hub names an inline file only by git's id, so
one that is purged can still pass a resolve, and is refused when its bytes are read.

The scenario found a worse fault. A newcomer inherited the purges of the name's last holder unless it was *younger*. An older repository that was renamed to
that name would have lost those files for good. Any other date of creation now counts.

## A shadowed repository

We weighed giving the name back to the legacy repository. But writes to the new one have been acknowledged, and nodes rely on a switch
being final. Keeping the legacy history on branches of the new one, as for late commits, could publish a private repository. So the operator
chooses another name, and `verify` imports into that with the code that it has for late arrivals. It also asks the hub about every name
that was made here, since the listing may be what hides it.

Holding all creations until a listing has been believed would never end on a hub that is really empty. Instead the repository on which `start`
proved its token must turn up again. Before that rule, a hub that was emptied between `start` and the first listing passed `verify` outright.

## Refusals of a user

Asking the hub about each switched repository would not help while it refuses her everywhere. Ignoring all refusals after a switch would
keep a revoked token alive. So only two answers are ignored, each of which contradicts an earlier one in a way that no revocation does
(`refusals.rs`). A member who is refused in all of an organisation's repositories looks just like one who has lost her role, and is refused
until the hub relents. The price is that a token whose scope is edited, on a hub whose `whoami` does not say so, may keep its earlier rights.
That price was too high, and [only the refusal that hits the operator too is still ignored](bugs/token_that_the_hub_refuses_keeps_its_rights.md).

## The verdict without proof

If the hub lists only the token holder's repositories, `verify` exited 0 and withheld its sentence, so a script and a person came to
different conclusions. Failing would break the rule that a healthy hub passes with no flags. So it passes and states its condition. It fails if
there is a reason to doubt: an earlier token was proved, and this one is not.

We kept one case that needs the operator. If the hub's only repository was seen by a gateway and then deleted directly, the hub looks
exactly like one without its disk, and our copy may be the last.

## A commit to a branch that does not exist

It had no head to give as `parentCommit`, so its private bytes could land in the next repository of that name. It is now refused without being
sent. The first commit of a repository that the hub made empty is preceded by an empty commit, which gives it a head. A hub that makes
repositories empty *and* refuses empty commits offers no condition at all, and that first commit is sent without one.
