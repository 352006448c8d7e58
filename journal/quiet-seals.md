# A switch that no reader waits for

## The problem

A seal lasts for four to ten requests to the legacy hub. A read that met one waited, and broke it after a patience that doubled to eight seconds. So on a hub that takes 1.2 s for each request, reads waited eight seconds again and again.
At two seconds one steady reader stopped the switch for good, and at 1.2 s so did six committers, whose import outlasted the hold on their writes.

A read must wait because its answer may show a write that lands after the switch's listing, and that the switch then drops.

## Options

| Option | Verdict |
|---|---|
| More patience | A client's HEAD allows ten seconds, and readers pay for the switch. |
| Renew the hold, and no more | It mends the six committers, and leaves the readers. |
| Answer from our copy under a seal | The hub decides rights until the switch. And a reader could see a late write there, and then miss it here. |
| Note every write, and let all reads pass while no note stands | A write whose outcome is unknown may land at any time, so one timeout would end this for good, or a clock would have to. |
| Compare the answer with the imported refs, under any seal | A seal imports. A late forced push back to the imported head then looks like no change. `BUG_QUIET_SEAL_IMPORTS` in `models/sealed_reads.pml` is this. |
| **The same, under a seal that imports nothing** | Chosen. |

The first seal is as it was, so an idle repository on a fast hub pays nothing. After one break the worker holds the writes, imports what came before them, and seals. That seal switches only if it lists just what had been imported.
So the imported refs are what the switch will keep, and each forwarded question notes what it was shown: a revision's commit, a list of refs, the entries at some paths. Git's lists of refs are parsed for the same purpose.
A hold is renewed every two seconds and lasts ten, so a dead worker holds writers for ten seconds in place of 25. Branches that have moved are imported side by side.

A page of the hub's cannot be compared. It ends with the switch anyway, and was refused whenever the seal that it had waited for succeeded. So under a quiet seal it gets a 503 after half a second, and breaks nothing.
`lfs-files` cannot be compared either, and still breaks a seal. After six, or after 100 s of holding, `status` names the cause, and writers are left alone for a minute or more.

## A wrong guess

We first removed the doubling of the patience, so that no read could wait for over a second. Within the hour a test found four steady readers that could not pass a quiet seal, and each blocked a switch that the doubling had allowed: [a chunked advertisement](bugs/chunked_git_advertisement_calls_every_switch_off.md), [a push's first 401](bugs/first_401_of_a_git_push_calls_every_switch_off.md), [a tag of no commit, and a rolling upgrade](bugs/waived_broken_ref_calls_every_switch_off.md).
No list of such readers will be complete. So the doubling is back as the last resort, from the fourth seal on, and only those readers pay for it.

## Runs

One run each, on unoptimised programs and a busy machine, with six committers on six branches.

| Hub's delay | Readers | Before | Switched after | Broken seals | Longest write |
|---|---|---|---|---|---|
| 1.2 s | `refs` | Not in nine minutes | 92 s | 1 | 18 s |
| 3 s | `refs`, `tree`, the description, `paths-info`, the list of repositories and `git ls-remote` | Not run | 229 s | 2 | Not recorded |

In the second run, the reads that take one request took 3.0 s as a rule, and at most 4.1 s.

## Costs

A write to a repository whose seal was once broken reads one more record. It may be held for some fifteen of the hub's requests, and for at most 100 s in place of 48.
A worker of 0.4 imports under every seal, so the comparison needs format level six. During a rolling upgrade, a slow hub's readers wait as they did before, until that is reached.
Writes that bypass the gateways are not held, and can now starve a switch that the first seal has missed.
