# The first fixes after release 0.4, and what they broke

Release 0.4 (`673b733c`) had 113 scripts of open bugs, under eleven rules. We built each rule once, and had models that wrote none of it attack the result on the real programs.
Each bug has its page in [`bugs/`](bugs). This page has the counts, the runs, and what we did not check.

## What the tests found

| Test | Of | Finds | Made by our fixes |
|---|---|---|---|
| The record of requests, against the promises | 0.4 | 9 | |
| Buckets, and their takeover under Gitea | 0.4 | 14 | |
| Collection and cells | 0.4 | 11 | |
| Git and export | Our fixes | 9 | 2 |
| Histories, restores and our client | Our fixes | 10 | 7 |
| Own disks and queues | Our fixes | 7 | 3 |
| Buckets | Our fixes | 6 | 6 |
| Collection and cells | Our fixes | 5 | 3 |
| Legacy rights, and etcd | Our fixes | 6 | 6 |
| The switch, git and our client again | Fixes of our fixes | 7 | 5 |

**About two thirds of what the later tests found was our own doing.** Most of those refused honest work, and nearly every fix had passed its script and its control first.
They had three causes.

- A new question to the old server or the hub was put on a path that had worked without it, with no thought for that server being slow, locked or off.
- A rule was taught to one reader of a record and not to the others. Inline pointers needed the prune, the squash and the export in turn.
- A refusal was chosen without trying what a stock client remembers of it, as git-lfs remembers a 401.

The last layer of fixes has had no such attack: those to copies, to the capped collection, and the second ones to buckets and rights. By the figures above, it has bugs.
[The known issues](../docs/known-issues.md) name the scripts that still fail.

## Runs

| Run | Commit | Result |
|---|---|---|
| The suite, first try | | Stopped after 19 tests, since other work took the load to 228. The load passed 60 several more times. |
| The suite without Ceph, etcd, torture and the long simulations | `c37b68a2` | 7 of 2,920 failed, each for a change of ours. Three were a 503 for a shard that a deletion overtook, two a quota's new bound, one a smaller batch of refs, and one the removal of a block that did not exist. |
| `.ci/run` | `4aa78365` | rustdoc refused a link to a private item. |
| All its tests | `4aa78365` | 1 of 3,208 failed. It was new, and built a state that no release writes. |
| The 113 scripts | `4aa78365` | 108 held. `busy_repository_never_switches_on_a_slow_hub` has held since its fix. |
| The 280 older scripts | `4aa78365` | 276 held. Two need llama.cpp or Ollama, which were not installed, and `dead_gateway_stale_cache` is a known issue. The fourth is below. |
| A store of 0.4, upgraded and restored, embedded and rolling on etcd | `4aa78365` | All 629 answers were the same at each step. |

Two tests failed by chance. One froze a node before the signal had stopped it, and now waits. The other met [a bug](bugs/waiver_during_a_sweep_leaves_its_mark.md), which we found by reading.

## Tests and scripts that changed

- **`a_hub_that_starts_to_refuse_a_user_does_not_close_her_switched_repositories` has looser successors,** in the view of two readers. Half of it asked that a refusal be ignored, which is the hole that we were closing. The other half now holds only within `--legacy-token-grace`. That is a weaker promise of availability. `a_released_hub_that_is_closed_to_a_user_takes_no_rights` brings the first half back for a released hub. No test now has the batch route alone refuse her.
- Two tests of `--give-up` set `--lost-after 0s`. A second reader accepted that, and showed that they no longer reach a real survey.
- `a_prune_by_days_keeps_a_branch_whose_deletion_has_no_date` keeps more after an earlier release, since a commit's date no longer counts. Its old assertion now stands for a dated deletion. Nobody else has read that last form.
- `refused_write_returns_after_a_disarm` uses only `etcdctl`, so no change of ours can make it hold. A second reader found its successor as strict for Tessera's own writes.
- `held_overtaken_leftovers` holds on 0.4, and now times out. It holds every commit to the hub, and takes a 200 for a change of visibility as the sign of a switch. That change is now passed on, and by the code it waits for a head that only a commit can confirm. The script holds if it holds only its repository's commits and uses `migrate wait`. Nobody else has read that form.
- `restore_drops_mains_weights_that_the_hub_still_has` was given the `--give-up` that the restore now asks for.

## Not checked

- Few of the new Rust tests were run against the unfixed code. Their scripts did fail there.
- The recorder has not run on the fixed code, beyond what the suite runs of it. It still excuses a lax `If-Match` before a freeze, and a pack's first seconds with one copy.
- Each page counts its fix's cost in calls. Hardly any was timed alone.

## Leads that nobody has tried

- A cell's outage during a collection may drop the remains that the cap was holding.
- A reader's duplicate of a squashed repository may lack the weights of an inline pointer.
- A duplicate whose source was collected may get twins during a short outage of the hub.
- A pull may delete another's partial file if the file server's clock is ten minutes behind.
- In a bucket that 0.2 took over, the listing of a hidden folder may bring back a deleted key.
- A stray file in a volume's folder may keep it short for good, and doubts that are raised at level five end with their worker.
- A token's `expiresAt` that is a number, or Go's zero date, blocks a switch. Racing conditional completions often get a 503 in place of a 412.
- A worker that is killed or paused while it holds writes between seals.
