# What `verify` proves

## The problem

`verify` is the last step before someone turns off the only other copy of 18 PB. In release 0.1 it listed the legacy
hub, compared each repository that was listed, and passed if none of them had a problem. A review made it say "The legacy
hub can be turned off" when:

- the hub had restarted on an empty directory, while three repositories had not switched;
- the node had been restarted with an ordinary user's token;
- a deletion shifted a listing that is paged by offset;
- the hub gave one false `RepoNotFound`;
- the hub held spaces, pull requests, a gated repository, or a branch whose name we cannot serve.

These have one cause. The hub alone decided what was to be checked, and whatever it left out counted as a success.

Our tests missed it because our stand-in for the hub never leaves anything out. It pages by cursor, it has no spaces or
gates, and it had never been restarted without its disk. We had written the stand-in and the check from the same idea of a hub.

## What a round must account for

A round now starts from two lists: the hub's, and the catalog's records that came from the hub. Each name on either gets
a job or a verdict (`report/roll.rs`). A repository that we have and the hub does not list fails, even if the hub still
answers for it by name, because such a listing may also lack repositories that we have never heard of.

A denial inside a job is asked about three more times before it counts. We first meant to fail at once, but a round over
the whole estate takes days, and one false answer would have cost all of it. An empty list of refs or of large files is
treated as a denial if the repository had some. We had not planned that; we found it by asking which other answers leave
nothing to compare.

A repository that is set aside fails the round unless something explains it: a gateway forwarded its deletion, the hub
redirects its name, or it vanished before the start and the name has a new repository. Vanishing before the start is
not enough by itself, since a hub that lost its disk in that period looks the same. [A later review](legacy-review.md) added
a way to tell the two apart.

## A listing that moves

| Option | Why or why not |
|---|---|
| Read each page, then the one before it again, and step back if it moved | It is cheap on a busy hub. But it assumes that the order is stable, and a hub that sorts by last change moves an item to the front without any deletion. |
| Ask for overlapping pages | We only follow `Link` headers, and do not know what a cursor means. |
| Repeat the whole listing until two passes agree | Chosen. If a deletion hid an item, the deleted one is in the first pass and not in the second. It assumes nothing about paging. |

At 1,000 to a page, 400,000 repositories are 400 requests for each pass. A pass is reduced to a sum of hashes, so only
the names are held in memory. On a busy hub no two passes may agree, so there are at most four. Enrolment then goes on
with all that any pass showed. `verify` needs agreement only for its final verdict, and by then everything has
switched, so nothing should be changing the hub.

## The token

With an ordinary user's token the hub hides other people's private repositories, and nothing looks wrong. Release 0.1
looked for evidence against the token, and listed as a known limit the case where there was none. Now the final verdict
needs evidence in favour: the hub allows the token to upload to a repository whose owner its holder does not act for.

If the token sees only its holder's repositories, no harmless request tells the two kinds of token apart.

| Option | Why or why not |
|---|---|
| Try to create a repository under another owner | It changes the hub if it works. |
| Fail without an inventory | A healthy hub with one owner must pass with no more flags. |
| Pass, and say that the hub can be turned off | That was the known limit. |
| Pass, but ask for an inventory in place of saying so | Chosen at first. The verdict [now states its condition](second-answers.md). |

We first looked for the evidence only during `verify`. An existing scenario then failed, because its only repository
had been deleted by that time. So the evidence is now stored under the token's hash, from the first `start` on.

## What cannot be represented

A block is not stored. A worker that finds one fails its job with a named reason, so the existing queue shows it and tries
again, and it clears when a later attempt no longer finds it. A stored block would have needed its own rule for being
cleared. Only waivers are stored. The check runs under the seal, beside a request that was already there, so it adds no
wait to a switch. The price is that a blocked repository is sealed briefly at each attempt.

## What is not done

A round compares all history again, although it [no longer reads every file again](rereading.md).

A hub that gives the same false answer every time, about something that Tessera has never seen, cannot be caught through
its API. An inventory covers that for whole repositories. Nothing covers it for a late commit to a side branch, behind a stale list of refs.
