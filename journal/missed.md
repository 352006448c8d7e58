# Why our checks missed so much

## The problem

Version 0.1 passed 800,000 simulated schedules, and 460 faults under 1.8 million operations. Reviewers then
reproduced dozens of ways to lose data or get a wrong answer on that same code. Some needed no fault at all. The
checks had planted bugs and caught every one, so we believed that they could fail. We read the checks again, beside
each case, to see why they had not.

## Why

**The checks assumed what the product assumed.** A simulated call could stall, fail or lose its reply, but an answer that
came was always true. That is the contract at the top of `bucket.rs` and of the legacy hub's trait, and the models have it
too. Torture was written by someone who had not read the code, but from our documents, which listed the same faults. No check
had an operator who does the wrong thing. So nothing could show what one false 404 does.

**Faults were independent, and the product is good at those.** After a lost reply, the next read nearly always worked, and
settled the outcome. The code that runs when it cannot be settled needs a second failure on the same node straight
afterwards. A real outage gives that every time.

**The code that repairs never ran under faults.** Nothing was ever damaged in the simulation, so healing never ran there. Nor did
backup, restore or duplication. Each had scenarios, on healthy engines. But repairs run when something is already wrong.

**The checker gave up when it was most needed.** After a purge with no known outcome, the simulation owed nothing for that file,
since the purge might land at any time. That is true, but it may land only once. The checker also asked only
whether owed files were there, and in the collection story never whether a purged one had come back.

**Requests were one step long.** A simulated node served one client, and a download followed its resolve at once, by path.
The 404 at the switch needs a gateway's cache to be filled before the switch and used after it, by the chunk protocol. Torture
had such downloads, but takes the three steps within milliseconds, and the gap must contain a switch.

**Torture excused too much, and demanded too little.** After the first fault, any request could fail anywhere. The count of
switches included repositories that were born switched. `verify` was trusted as a judge, and only ever run where it should pass.

**Our stand-in for the legacy hub had our own idea of a hub:** linear history, whole lists and no redirects. And our client was
tested on a disk that held still.

**Planted bugs measure only the faults that exist.** All 19 were mistakes of ordering, taken from the models. Catching them showed
that the simulation explores orders well. It said nothing about a kind of fault that it did not have.

## What we changed

| Option | Verdict |
|---|---|
| A scenario for each case | Done as well, but it finds only that case. |
| Add the new faults to the four old stories | No. Their checker cannot see most of these bugs, and more faults would drown the deep races that they are tuned for. |
| Check each file as a linearizable register | Chosen. One rule covers lost, resurrected and falsely absent files, and writes made twice. A file has a few dozen events, so a plain search is enough. |
| Script the schedules that the reviewers found | No. The point is to find the next one. |

There are five new stories. In `outages`, clients share gateways, pause between the steps of a download, and upload again what they find
absent, and a node may be cut off just after a call takes effect. `damage` adds reads that come back absent, short or with a flipped
bit, and chunks that rot. `files-at-switch` runs the same clients across a switch. `lies` gives migration a legacy hub that answers
falsely, and runs `verify` amid the lies. `mistakes` has an empty bucket, a copied store, and a restore under faults that one node lives through.
[The promises](../docs/reference/promises.md) has torture's new faults, and what each fault now excuses.

## Does it find them unaided?

We ran the first three stories on the product exactly as it was at 0dca324, with seeds 0 to 2,999. None has a scripted step, and
we changed no probability after the first run. Each story takes some seconds.

| Case | Story | First seed | Schedules run until then | Schedules of 3,000 that failed for any reason |
|---|---|---|---|---|
| Healing after a bad GET destroys a neighbour's chunk | `damage` | 54 | 55 | 52 |
| A repeated purge takes a later upload | `outages` | 361 | 362 | 35 |
| A Xet download gets a 404 at the switch | `files-at-switch` | 242 | 243 | 231 |

We read the trace of each. Seed 54 has no rot at all: false answers alone get a pack marked as damaged, and then a false 404 empties it.
The same runs found a duplicate that purges a file committed into it (`damage`, 11), a duplicate with a commit and not its file (147), a repeated
fill that brings back a purged file (178), and preupload offering a purged inline file (`files-at-switch`, 0). Seeds change meaning whenever the
product's calls do, so these replay only with the simulation's first commit applied to 0dca324.

Before the fixes to migration, `lies` failed in 25 of its first 127 schedules. In seed 35, `verify` passed with a repository unswitched.
Torture, in one run of 30 s each before the fixes, reported 51 broken promises under the hub's lies, 83 after a copied store had collected,
and 38 after a node was frozen through a restore. It also saw a node serve from an empty bucket.

## What it found in the fixes

We then ran the stories on the fixes as they were written. Each of these had passed its author's own tests.

| Found by | What was wrong | How often |
|---|---|---|
| `mistakes` | A restore's write that had timed out landed after the store was open, and rolled it back. Its condition, that one key be absent, held again after a purge. | 1 schedule in 30,000 |
| `mistakes` | A node that had missed a takeover deleted live objects, when one listing of the claims came back short. | 3 in 30,000 |
| `outages` | An honest upload was refused, because the file's earlier root was purged and swept while it was being inspected. | 1 in 40,000 |
| `lies` | `create` still shadowed a repository, if that was set aside between the check and the creation. | 5 or more in the first 750 |
| `lies` | A repository that was set aside was answered with a 404 or a 403 when the hub merely failed. | Twice in the first 230 |
| `lies` | A repository that was set aside and returned during its switch lost its record of progress, and `verify` then failed for ever. | 2 in 3,000 |
| Torture | A replaced node answered `huggingface_hub` with a 5xx, so that it returned its older file. | Both runs |
| Torture | While the hub refused the operator's token, a user's upload was refused with a 400 and yet took effect. | Every run that had this lie |
| Torture | During that same lie, `create` of a repository that had just been deleted was answered with "already exists". | One run |

The tests run 3,000 schedules of each story, and so would have missed the first three. Run at least 40,000 before a release.
`simulate --plant` can also put two bugs into the new stories. `BUG_UNREAD_IS_LOST` was first caught at seeds 2,935 and 9,278 on two commits, and
`BUG_DELETE_UNANNOUNCED` at seed 8,027. One later search of 100,000 schedules missed that bug, so it has a story of its own, `restore-race`, which
caught it within 1,500 schedules from each of four starts. `BUG_UNREAD_IS_LOST` had become nearly as rare, and has the story `healing`.
The tests search for both. Four other planted bugs (`DELETE_UNREAD`, `NO_READ_BACK`,
`TRASH_IGNORES_MARKS` and `IGNORE_DELETION_LOG`) were not caught in 10,000 schedules each, and are left to scenarios.

## Wrong guesses

- **That the stricter excuses would fail torture.** The first runs under them passed, embedded and on the cluster. The old rule
  hid nothing in those runs, but it would have.
- **That every refusal of an honest request is a bug.** The first run complained of two that are not: an inline commit whose file is purged
  under it, and a duplicate whose `main` someone else has made first. Both are now allowed, but only when that rival was at work.
- **That a lie can always be seen through.** The first `lies` story let clients create a name that the hub had denied every time. Nothing can
  tell that from a free name, so the story now creates only names that a gateway has seen.

## What is still not covered

The simulation has no etcd, SQLite, S3 or HTTP, so it cannot show a group that went back in time, a PUT without a checksum, or a redirect. Its
legacy hub has linear history. Torture makes the operator's mistakes only on the embedded store. And the first lesson still holds:
the new faults are those that reviewers thought of. A hostile reading found what 800,000 schedules did not, and should be repeated.
