# The check of release 0.4

The tester was a model that had written none of the product's code. All builds were optimised, but for `0ec98d25`, from which the upgrades began.
The machine's 32 cores had a load of 20 to 450 from other work. Every seed was new, and every run is here. Earlier ones are in [the list of fault runs](fault-runs.md).

The recorder ran 96 acts, with 1,428,502 requests and 1,130 faults. Of those acts, 43 passed, 48 failed as known, and 5 failed otherwise.
**None of them lost a file or gave a wrong answer.** The last build was `1fe70365`, which has one change to the product since `08241d79`.

## The recorder

An act that *failed as known* had only the breaches that [the known issues](../docs/known-issues.md) own to: a purge before the switch, a resume after an overwrite, or a token's hidden limit.
Each number below is an act's seed. An asterisk marks an act that began on `0ec98d25`.

| Commit | Store | Passed | Failed as known | Failed |
|---|---|---|---|---|
| `a869d76b` | Ceph | `restores` 890818213, `teams` 211018469, `members` 978417049, `buckets` 848575387, `takeover` 177977954, `prunes` 645558047, `undeletes` 825480873, `mistakes` 974931258, `full` 385162345, `space` 768905559, `rejoins` 903343463, `addresses` 356190045, `refusals` 501996771, `attacks` 274455615, `crowds` 578175204, `memory` 111669537, `markers` 934176943 | `power` 347980974, `pushes` 32240878, `load` 279120805, `damage` 185374678, `cuts` 185434143, `renames` 542198662, `parts` 16996469, `resumes` 197853277, `names` 987411645, `regroups` 428202539, `rights` 961911780, `readings` 892529070, `lies` 695852269, `rescues` 359284628, `splits` 100531068, `oddities` 60374422, `newcomers` 794990176, `copies` 177630324 |  |
| `a869d76b` | Own disks | `losses` 686559437, `impostors` 969112206, `absentees` 167325471, `locks` 976562022, `shortages` 298356884, `teams` 253273445 | `load` 853725728, `pushes` 979206397 | `zones` 517811578 |
| `89ff5549` | Own disks |  |  | `keepers` 860599021 |
| `39c9a151` | Ceph |  | `upgrade`\* 434597579, `mixed`\* 74587154, `regroups`\* 540014628 |  |
| `39c9a151` | Embedded | `cells` 494464629, `clones` 110642435, `full` 737894952, `markers` 702242280 | `mixed`\* 330899933, `upgrade`\* 70010526 | `load` 20162782 |
| `39c9a151` | Own disks | `impostors` 383570979, `mistakes` 223720920, `losses` 499166132, `crowds` 1667312, `restores` 173651483, `absentees` 260265798, `keepers` 692372478 | `power` 419594211, `damage` 956852065, `newcomers` 952519938, `resumes` 33984447, `rights` 851910072, `cuts` 465494075, `regroups` 506026898 | `keepers` 329277971 |
| `d2dc79ac` | Own disks | `keepers` 456716090, `impostors` 932651919, `zones` 247858867, `restores` 408519470, `mistakes` 214958567, `locks` 905913602, `zones` 635488928, `losses` 47218337 | `load` 143241282, `power` 36792139 |  |
| `d2dc79ac` | Embedded | `refusals` 66900369 | `power` 221743668, `load` 441547862 |  |
| `d2dc79ac` | Ceph |  | `power` 978640595 |  |
| `08241d79` | Own disks |  | `load` 73096542, `teams` 404507657, `power` 42924112 | `keepers` 860672859 |
| `08241d79` | Embedded |  | `load` 157751317, `power` 248714427, `pushes` 270605577 |  |
| `08241d79` | Ceph |  | `mixed`\* 65556958, `load` 643487819 |  |
| `1fe70365` | Embedded |  | `pushes` 333012512 |  |
| `1fe70365` | Own disks |  | `pushes` 54579469 |  |
| `1fe70365` | Ceph |  | `mixed`\* 488692409 |  |

### The runs that failed

| Commit | Act | Seed | What happened | Verdict |
|---|---|---|---|---|
| `89ff5549` | `keepers` | 860599021 | It counted no bytes through keepers. | The new act asked for a metric by the wrong name. |
| `a869d76b` | `zones` | 517811578 | Two purges got a 503 while disk servers turned TLS on. | A known refusal, which the act does not excuse. `cb4c91b5` fixed it. |
| `39c9a151` | `keepers` | 329277971 | It counted no bytes through keepers. | The same wrong name. |
| `39c9a151` | `load` | 20162782 | huggingface_hub 0.36 got a 412 as it resumed a download, just after its gateway had been killed. The path had had other versions. | A known refusal, which the judge lists apart only for curl and wget. The judge is unchanged. |
| `08241d79` | `keepers` | 860672859 | Only 7 MB came through keepers in its first part, where it asks for 20. Every pull was right. | It did too little. Its limit is unchanged, and it was not run again. |

One more run of `keepers`, with the seed 5, was cut short on purpose to read the gateways' metrics.
Three on `d2dc79ac` were stopped in their first minutes to relieve the machine, and were not judged: `losses` 518906223, and embedded `power` 703440687 and `load` 904585514.

### What the recorder gained

The promises of disks, git and export, P119 to P128, each had an act. Deltas are not in the store, so they have no promise. Three things were missing:

- `pushes` had no planted wrong ref. That plant looked for a key and a field that only `teams` records, and a plant that found no answer to falsify was silently left out.
  Now a mirror loses its main branch, and each act on disks or git fails unless the plants that it needs were planted.
- No plant stood for a drain that fails, a disk server that starts without a key, or a forbidden `git push`.
- No act made sure that reads went through keepers on own disks. `keepers` does, for the new P129, and counts those bytes.
  With its three gateways, that count was 638, 53 and 7 MB in three runs, as disks came to decline less. So it can do too little by chance, and needs a surer way to strain the disks.

## The scripts of earlier bugs

On `a869d76b`, 272 of the 281 held, with llama.cpp and Ollama on the path. None of the other nine shows a new loss, wrong answer or hole.

| Script | Kind | Why |
|---|---|---|
| `dead_gateway_stale_cache` | No server can fix it | The client hears nothing from a dead gateway. |
| `long_history_holds_readers` | A known delay | A rename held a download for 0.33 s at 600 commits, and for 1.55 s at 6,000. Its resume is fixed. |
| `retried_folder_upload_undoes_commit` | A documented change | Its control repeats a commit under the same title, which is now refused. It holds with another title. |
| `merged_log_entry_is_missed`, `undone_deletion_purges_later` | A documented change | A restore now repeats purges. Both hold with `--bring-back`. |
| `config_passes_what_serve_refuses` | A documented change | It clears `TESSERA_CREATE_STORE`, and holds with it. |
| `sha256_repository_stops_the_migration` | The script's flaw | Its two repositories are made in one second and share their first commit, so its proxy lengthens the ids of both. With a second between them it holds, in either order. Earlier reports wrongly called this a known limit. |
| `restart_while_member_rejoins` | The script's flaw | A thread ended while it read `/proc`. It holds if it reads again. |
| `read_only_cell_stops_collection` | The script's flaw | It counts markers as garbage. A second run left 32 objects, of which 14 were packs, where 21 are allowed. |

These scripts were not run again on a later build. The controls of `held_healing_upload` and `inspected_shard_never_finishes` need `--inspect-reused false`, which is now refused.

## Git, the demonstrations and the upgrade

| Commit | Check | Result |
|---|---|---|
| `a869d76b` | Git's acceptance script: plain, on the cluster, and with an export | 68 of 68, 68 of 68 and 69 of 69 |
| `a869d76b` | `tessera-lab demo`, and the same with `--gitea`, which is what `cargo xtask demo` runs after its build | Both passed, in 41 and 72 s. |
| `39c9a151` | The upgrade from `0ec98d25`, embedded and rolling | All 629 answers were the same at each step. |
| `08241d79` | The same | The same |

The upgrade's script reports 190 changes to the command line, since it reads `serve --help`, which now hides most settings. Each of those flags is still accepted.
Only the users' `--token` is gone, and `--inspect-reused` takes only `true`.

## What users tried

| Commit | What | Result |
|---|---|---|
| `a90fa1d7`, a debug build | Pushes of 257 to 2,100 small files, some of them equal, with 1 to 8 streams. Each folder was changed, and its next push was killed and run again. | Every pull was exact, and `check --read-data` passed. |
| `e0efef17`, a debug build | An account that had used up the new allowance for history (`ac9f2944`) tried to free some. | **It broke P46 and P102.** A commit that only deleted a file was refused, as were git's deletion of a branch, a squash and a rename. Deleting its only repository freed nothing for 22 days. The allowance was taken out again. |

Two known delays had no test, and now have scripts that are expected to fail. Neither rests on a clock, and each gave the same result in five runs of five.

- `rename_reads_its_history_behind_the_fence` counts 11 calls at 100 commits, and 49 at 1,000.
- `old_library_cannot_resume` reproduces the 412 that `load` met. The next run of the library succeeds, as the known issues say.

## A second reading

| Change | Verdict |
|---|---|
| A short list of places proves no absence (`a869d76b`). | Right at each of its five uses. |
| No store below level four is served (`da241918`). | Three tests went with the code that they tested. The refusal of a squash and a prune is now tested at level four. |
| `--inspect-reused=false` is refused (`b69e2654`). | As strict. The benchmark now finds an old build's flags in `config --help`, which `0ec98d25` and the baseline both have. |
| A test of rot in the logs has a longer entry (`23e4c5ae`). | As strict, since short entries have a test of their own. |
| The test of an unnoticed seal hides it from the new question about a disk's load (`69591fdf`). | As strict. Otherwise it would no longer reach the refusal. |
| A visit's later runs do not wait for the last one's new tokens (`d2dc79ac`). | No easier: that work now goes on beside the run. |
| The test of a group at its quota has every member sync before it kills two (`08241d79`). | **Easier.** It now waits out the seconds in which it had met [a real fault of etcd](bugs/refused_write_returns_after_a_disarm.md), as the guide now tells operators to. That fault is open. `refused_write_returns_after_a_disarm` shows it on one bare member, and failed as expected in six runs of six. |
| A node makes one read of migration's orders at a time (`1fe70365`). | An answer is no older at its call's start than before. After a slow read it can be older at the call's end. |

New tests that draw seeds or use real sockets ran again and again on the loaded machine.

| Tests | Runs | Failed |
|---|---|---|
| The three of a disk's load | 300 | 0 |
| The six that choose disks for packs and reads | 426 | 0 |
| The three of popular content | 85 | 0. In the 26 that were read, the nearest figure to its limit was a keeper's 73 MB, of 120. |
| A disk's tests of its load, its age and a full line | 75 | 0 |
| The two of a store's slow creator | 33 | 0 |
| Nine scenarios of late commits, untried tokens and known issues | 12 | 0 |
| Pulls beside a stalled import; all tests of the logs' places | 7; 3 | 0 |

## The test suite

| Commit | Result |
|---|---|
| `24a0f3ac` | 2,970 of 2,971 passed, on a machine with a load of up to 190. The failure is the fault of etcd 3.4 after an alarm is cleared, which stays open. Its test now waits that moment out, so it is easier than it was. |
| `08241d79` | Stopped after 160 tests, none of which had failed, to test a later commit. |
| `a9608473` | 3,009 of 3,010 passed. One hung, because [a volume was opened on a drained disk](bugs/volume_opened_on_a_drained_disk.md). Only a part of the suite ran after that fix. |
