# While the hub is on, its answer decides

## The problem

Tessera guessed a token's rights from `whoami` and a few samples, and enforced the guess both ways. The first fixes made it obey the hub's no in a switched repository. Its yes still counted only before the switch.
So a guest, a writer by a grant or a narrow token that was first shown afterwards was locked out, and `verify` released the hub without a word.

Each patch of the guess added another. "Refused in half of an organisation" was meant to tell a narrowed token from a member who had lost some repositories, and let a token that was narrowed to most of them keep all that was made here.

## What was built

**An appeal.** Where the record says no in a switched repository, the hub is asked about that token there (`rights/appeals.rs`). A yes counts for a token lifetime, is noted first, and makes `verify` name the token. It needs the same `_id`.
For a read the hub's copy must be private, since the owner may have hidden ours. For a write the hub must also object to an impossible commit for another reason than rights. Beyond the token's role, [only a member's grant in a private repository counts](bugs/stranger_wins_an_appeal_by_a_stale_parent.md). The operator's limits and waivers stand.

**A stand-in.** What is made in Tessera has no copy to ask about. But the question "what would this token get in a new repository of that owner's?" can be put: the operator's token makes a private scratch repository there (`rights/stand_ins.rs`).
It is used only where the samples say nothing or disagree.

| Guess that is gone | What answers now |
|---|---|
| Refused in half of an organisation, with 32 further trials | The stand-in |
| Only a repository in which the token once passed can be a single loss | The stand-in |
| All archived means that the token only reads | The stand-in |
| No repository of her own, and refused elsewhere, means a read-only token | The stand-in |
| A released hub is closed only if it refuses reads in the user's own repositories | Anything less than the token's scope there, or in a stand-in |

## Options that lost

| | Why |
|---|---|
| Keep every token with a single loss out of its organisation's new repositories | It locks out honest members, and nothing would tell them why. |
| Ask to create a name that exists, and read the 409 or 403 | Hubs judge a creation by the role alone. Ours lets a narrow token create what it cannot then read. |
| One stand-in for each owner, under a fixed name | Two nodes race: one deletes it while the other asks, and a refusal of both looks like a limit. |
| Always delete the stand-in | The next examination would take the right away again, or make another every 30 s. So one that alone shows a right to write stays, and is sampled like any repository. |
| Count a lasting stand-in's refusal too | A hub that keeps members out of new repositories by default would make every token limited. |
| Believe any yes in an appeal | Five tests failed, in which `whoami` had dropped a member while the other routes still let him in. A yes beyond the stated role now counts only if a stand-in shows that it is particular to that repository. |

## The comparison

`same_rights` runs two hubs with one policy, and a gateway before one. It sends both the same random requests at six stages, changes rights in between, and plays an operator who waives what is reported.
A difference must be one that the operator was told of, and Tessera may never give more, except writes to an archived repository that was waived as `closed`. Four seeds run in CI.

Sixteen seeds found [a refusal that showed a name](bugs/refused_write_shows_a_lost_repository.md), and lock-outs by [a grant](bugs/grant_after_the_switch_locks_a_reader_out.md) and [an exception](bugs/member_with_an_exception_is_locked_out_at_the_start.md).
They also met the hole that remains below, so the series now narrows only tokens whose user has another repository. And a write to an archived repository that has switched gets a 503 for the hub's 403, which it allows.
It retries a difference for a minute, since a change takes a lifetime to show. So it does not see one that passes.

## Gitea

Gitea 1.25.5 serves nothing of a hub's rights that Tessera could be compared on. With an administrator's token, `/api/whoami-v2`, `/api/models`, a model's description, refs, `preupload`, `commit`, `resolve` and `/api/repos/create` all give a 404.
`migrate start` refuses it in words: "Tessera needs the Hub API". Tessera takes over only its bucket, and Gitea goes on judging its users.

Its LFS route is the one thing in common, and it is what a trial uses. For a made-up object in a private repository:

| Who | Download | Upload |
|---|---|---|
| Anybody, with the token as a bearer's | 401 | 401 |
| The owner, with it as a password | The object's 404 | Allowed |
| Her token that only reads | The object's 404 | 403 |
| A reading collaborator | The object's 404 | 401 |
| A stranger | 401 | 401 |
| The owner, if it is archived | The object's 404 | Allowed |

A trial reads all of these rightly, the reader's 401 too. The last row shows that an archive need not refuse uploads, and then no trial sees it.

## Costs, and what remains

A refusal of a legacy token in a switched repository takes three requests to the hub until `verify` has passed, and waits up to 4 s for a hub that is down. A stand-in is two creations, two deletions and up to 60 requests. None was timed.

- A limited token still has no rights in what is made in Tessera until its scope is stated. `verify` notes it.
- A token that is for exactly all of an owner's repositories is not found out, since no stand-in is made where the samples agree.
- An appeal that is first won while a round of `verify` is under way can be missed by that round.
- Where the hub makes no stand-in, a token that has passed its trials is taken for a member who has lost some repositories.
- An attack on the first version made nine finds, of which seven were its own doing. The comparison had met none, since its hub has no pull requests, datasets or rate limits.
