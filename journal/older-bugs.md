# The older bugs, and what their fixes broke

The journal and the manual of release 0.4 owned to 115 bugs, which a model listed by reading, as A1 to K8. This page says what became of each, and what the tests of those fixes found.
Each fix has its page in [`bugs/`](bugs), and [the known issues](../docs/known-issues.md) describe what is left.

## The entries

A1, A2, A4, A7, C1, C2, D1, E1, E9, G1, H1, H2, I1 and I2 were taken with [the first fixes](fixes-after-0.4.md), and B1, B2 and B9 in part.

| Outcome | Entries |
|---|---|
| Fixed | A3, A8, A9, B5, B6, B12, B13, C7, C8, D3, D4, D7, E3, E5, E15, F6, F14, F16, K8 |
| Narrowed | A4, A6, A10, B2, B3, B4, C3, C4, D8, D9, D10, D11, E4, E8, E14, E16, F7, F9, F11, F12, F13, H3 to H7, H12, H13, H14, J1, K2, K3 |
| Tried, and failed | K4, K5, K6: each refusal stopped stock clients' ordinary use. A prune that spares a second uploader's file was built and undone, since `upload_large_folder` looks the same. |
| Argued against, and not tried | A5, B11, C5, C6, C9, D6, E12, F3, F8, F10, H8's `*`, J2, K1, K7, and D10 for S3 keys and buckets |
| Left by decision | D2 and D5 would be features. E2, E6, F1, F2 and F4 keep their defaults. B10 only got a narrower promise. |
| No time | B7, B8, B14, E7, E10, E11, E13, E17, F5, F15, G3, G6, G7, H9, H10, H11, I3, I4, I5, J3, J4, and the rest of B1, B9, E9 and I2 |

G2, G4 and G5 were measured again, [on 500 machines](where-the-time-goes.md) and [on 240 under faults](promises-on-many-machines.md).
An argument is not an attempt. Those of the fourth row are in each bug's page, and nobody else has read them.

## What the tests found

| Test | Of | Finds | Made by our fixes |
|---|---|---|---|
| The promises, and the core at its limits | The code before these fixes | 4 | 1 |
| Git, export and our client | The same | 10 | 1 |
| Backup, restore and upgrade | The same | 5 | 3 |
| Downloads and the guards for stock clients | These fixes | 5 | 3 |
| The switch, `verify` and export | These fixes | 7 | 7 |
| Restores, quotas, disks and TLS | These fixes | 6 | 5 |
| Legacy rights | These fixes | 10 | 7 |
| Legacy rights again | The fixes of those finds | 6 | 5 |

**Of the 34 finds in these fixes, 27 were our own doing,** although [we knew the three usual causes](fixes-after-0.4.md#what-the-tests-found). Ten were new holes in rights. They came from taking the hub's yes to one narrow question for a yes to everything.
The last fixes, of rights and of all the other finds, have had no test but their own. By these figures they have bugs.
Of all 53 scripts, 51 hold. `listing_omits_a_file_that_reaches_the_hub_meanwhile` and `restore_serves_a_secret_whose_tag_went_after_the_squash` are open for lack of time.

An export of one sparse file of 200 GB, with each side killed once, took 314 s and 39 MB of memory. It resumes by file, and not by part.

## Costs

None of these was timed alone.

- The first range of an uncopied file waits for all of it. A read of 8 bytes by `HfFileSystem` gave up after 378 s, which at 100 MB/s is any file of over 38 GB. The main job's benchmark still sets `--legacy-check-size`, so its figures do not include this.
- `tessera pull` waits for its disk. Completing an upload in parts reads each seam twice.
- On a slow hub, a switch holds writes for up to 100 s. A read that cannot be compared with the import can wait 8 s, so the bound of one second is not absolute.
- A public repository that is routinely overwritten and squashed is private after a restore.

## Runs

| Run | Commit | Result |
|---|---|---|
| The suite, at a load of up to 100 | `33357318` | 2 of 3,396 failed: a field that the admin API's specification lacked, and a planted bug that was no longer caught. |
| The suite | `786d77cb` | ruff refused a long line. |
| The suite | The next commit | 2 of 3,450 failed. One test made a public repository under a private one's old name, and now makes it private and publishes it. The other was [the crowd](random-tests.md#what-we-got-wrong). |
| All 393 scripts | `1362ed58` | 389 held. Two need llama.cpp or Ollama, and `dead_gateway_stale_cache` has no fix. `held_overtaken_leftovers` fails, and holds in [its adapted form](fixes-after-0.4.md#tests-and-scripts-that-changed). |
| A store of 0.4, upgraded and restored, embedded and rolling on etcd | `1362ed58` | All 629 answers were the same. |
| The recorder, embedded, seed 7702: `pushes`, `undeletes` and `newcomers` | `1362ed58` | No new breach in 33,299 requests. 42 purges were refused before their switch. |
| The recorder: `guards`, seeds 2, 3 and 5; `restores`, seed 3; `disasters`, seed 4 | `28b947a4` | The first two runs of `guards` failed, since they expected a restore to pause a migration that had been verified. The act now restores first. The rest passed. |
| The recorder, all 36 embedded acts and 25 on own disks | `2f33f88e` | `load` found a listing that omits a file, and `keepers` did too little. |

## Tests that changed

- In the simulation, `BUG_SWITCH_ON_STATE` also turns quiet seals off. The import before such a seal hid it, and the search for it timed out. We first did so in the scenario too, which a second reader found looser, so that one now aims past the import.
- Four tests of ranges set `--legacy-check-size`, and one new test covers the default.
- The test of a copy onto itself accepts a refusal, and still demands that the file is kept.
- A fine-grained token now keeps its rights until the hub is off, so its test asks less until then. The test of an undelete after 0.3 lost its half about tokens that were seen later, which are now all doubted.
- Torture and the recorder no longer restart the disk servers in a restore. The recorder no longer excuses a clone or a push that meets its switch, or a restore that is in doubt although every write was answered.

Second readers found the others as strict, apart from the ranges and the tokens.
Still looser than before 0.4: `markers` follows the guide's `--give-up`, `zones` gives a lost zone up, unseen damage stays on one disk, and the simulation of disks has no restore and a thirtieth of the schedules.
`keepers` can do too little: one run moved 6 MB through keepers and another 30, against a floor of 20 and 0.4's 253.

## Not checked

- The comparison of rights with the hub's retries a difference for 60 s, and leaves out three known ones. A real Gitea serves none of the Hub's API, so there was nothing to compare.
- Most new tests of the switch, rights and disks were not run on the unfixed code. Their scripts failed there. D3, D4, F6, F7, F11 and F14 were fixed without being reproduced first.
- Two causes of pulls that wait for one slow reading were reproduced on a made-up hub and fixed. Nothing shows that they were the cause on 500 machines.
- The recorder's acts `guards` and `disasters` add nine promises. It still lacks those about unmounted and foreign disks, `--lose-data`, moves between engines, the guard, rollbacks, export's refusals, atomic pushes, hidden keys, lost cells, `org remove` and untested tokens.
