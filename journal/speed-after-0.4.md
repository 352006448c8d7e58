# The speed work after release 0.4: its checks and doubts

[The table](where-the-time-goes.md) has the gains. This page says what was checked beside them, and what was not.

## What the tests found

| Check | Finds |
|---|---|
| CI, on `4378058e` | One test failed by chance, after passing in our own run. It showed [a real bug](bugs/wait_for_metadata_counts_as_the_hubs_silence.md). |
| The recorder, in 32 runs with fresh seeds on `4378058e` | No new loss or wrong answer. Two runs failed by faults of its own. Two of `keepers` moved too few bytes through peers, which later also happened with either build on a loaded machine. |
| Scripts against the first fixes | Four losses and three regressions. All hold now but `renames_use_up_the_history_allowance`. |
| Earlier leads, tried at last | Two more losses and a leak of private names, all fixed. |
| An attack on the faster paths, under load and faults | No loss, wrong answer or gained right. Four lock-outs and delays, all fixed. One of its leads then [removed the door for congested groups](congested-groups.md#why-the-door-was-removed). |
| The rolling upgrade from `673b733c` | It passed, in the middle of the work and on the last code. |
| All older scripts but those of limits, on the last code | 383 of 389 hold, one of them only once its harness had not drawn one port twice. Three are known issues, two need llama.cpp or Ollama, and `held_overtaken_leftovers` holds in its adapted form. |

The attack ran on `b18346f5` and `87d3a2dd`. So nobody has attacked its own finds' fixes, the later fixes of losses, or background writes that give way. Its scripts were run again on the last code, and hold.

## Tests that changed

A reader who did not write them compared most of the changed tests. Four differ in more than their setup:

- `hardly_a_worker_is_idle_while_others_copy_several_files` allows two idle workers of 100. It was new, allowed none at first, and **was loosened** in `84f0297a`.
- `a_cache_wins_unless_its_gateway_is_busy` calls a load of 2.0 busy, in place of 1.5, since a fetch now weighs more.
- The test that read-ahead takes a fifth of the cache uses a larger one, since small caches now give half. A new test covers those.
- `a_disk_that_is_busy_or_slow_to_answer…` writes from a node with no disk of its own, and a new test has the other case.

Nobody else has read the new test of git-lfs after a squash, or the successors of the known issues' scripts that now hold. The adapted `held_overtaken_leftovers` has had its second reader, and is as strict.

## Doubts

- Most gains on one machine are counts from one to three runs, at a load that often passed 60, and once 125.
- A token that the hub silently narrows to most of an organisation now keeps what was made in Tessera. That is the price of not locking out a member who has lost one repository.
- That a name has not changed hands, on a hub without ids, now rests on one remembered repository. That rule has tests and no model.
- `measure legacy-load` missed its target after the cut-in with both builds, on a loaded machine. It needs a quiet run.
- `hf_xet_keeps_nothing_of_the_fetches_that_a_failed_check_breaks_off` failed once with a 422, at a load over 100. A failed check is remembered for four times as long as it took, and hf_xet's retry is held for only 30 s.
  So a first reading of over 7.5 s is probably enough, and holding it for 20 s made the test fail in that way. The whole test usually takes 9 s. We changed neither the test nor the product.
- [One machine is slightly less punctual than before](cost-of-fixes.md#the-speed-work-after-04-on-one-machine), above all for its slowest pushes.
- No real client was timed at real sizes after these changes, apart from uploads to a slow S3.

## Leads that nobody has followed

- A held listing seems not to restart a round of trials whose gateway has died: 62 s, against 20 s for a client that retries.
- After the grace, `undelete --purged-within` exits with 0, and does not name the files that are already swept.
- A change of visibility before the switch hung for over 90 s while the hub held that repository's commits.
- A tag of a commit whose inline pointer's weights were pruned may miss its refusal.
- A duplicate of a collected source may get twins in an outage of the hub. A 0.2 bucket's hidden folder may bring back a deleted key.
- A stray file in a volume's folder, a numeric `expiresAt`, and a worker that dies between seals are still [untried](fixes-after-0.4.md#leads-that-nobody-has-tried). So are passwords for etcd, with its new client.
