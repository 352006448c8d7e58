# Every run of the fault tests

The failed runs are here too. [Faults](../docs/design/testing.md) has the method.

## Torture

Commit b7bdbb0 was checked under 460 faults, in 1.8 million operations. **Every promise was kept.**

| Where | Seed | Load | Faults | Operations | Switches | Sweeps |
|---|---|---|---|---|---|---|
| 30 machines | 9704 | 560 s | 215 | 1,185,807 | 372 | 12,708 |
| one machine | 9611 | 150 s | 32 | 37,236 | 49 | 289 |
| one machine | 9717 | 150 s | 40 | 38,736 | 28 | 459 |
| one machine, more deletions | 9720 | 150 s | 41 | 44,468 | 35 | 824 |
| one machine, two cells | 9714 | 150 s | 38 | 56,547 | 18 | 849 |
| one machine | 9716 | 60 s | 0 | 59,879 | 51 | 557 |
| embedded | 9712 | 150 s | 31 | 71,340 | 29 | 927 |
| embedded, more deletions | 9713 | 150 s | 34 | 95,831 | 50 | 2,513 |
| embedded | 9718 | 150 s | 29 | 81,322 | 47 | 1,059 |
| embedded, many more deletions | 9715 | 60 s | 0 | 90,308 | 6 | 9,710 |

No run of this commit was repeated or left out. Seed 9611 had failed on 52ef843 (below), and the others are new.
Operations include the final reading, and those that failed: on 30 machines, 281,204 and 60,385.

Switches are counted from the nodes' logs, and include those made after the load: 53 of the 372. **These runs
were judged by an earlier checker.** It could pass without a single real switch, and let any earlier fault anywhere
excuse a request that got no answer. [The present rules](../lab/torture/README.md#what-a-fault-excuses) allow neither.

### What was excused

[The promises](../docs/reference/promises.md) allow these.

| | 30 machines | The other nine runs |
|---|---|---|
| A purged file's old URL was served, after a wait of 100 ms or more | 34 of 7,212 | 9 of 2,996 |
| `huggingface_hub` met 10 s of silence while some gateway was frozen or dead | 88 | 30 |
| A transfer was refused while its file or repository was being deleted | 1,622 | 1,565 |
| The same, after a deletion whose answer was lost | 0 | 0 |
| An upload was refused that had lasted 9 s or more | 0 | 3 |
| A transfer was refused while a clock jumped | 0 | 83 |
| An upload was refused that named damaged chunks | 0 | 2 |

### Earlier commits

| Commit | Where | Seed | Faults | Operations | What was wrong, and is mended |
|---|---|---|---|---|---|
| 52ef843 | one machine | 9611 | 31 | 36,443 | **fresh**, once: a commit that had been read got a 404. Its gateway was frozen while its branch was deleted and its repository switched. |
| 52ef843 | 30 machines | 9603 | 241 | 955,291 | Nothing; nor in ten more runs on one machine, with 218 faults. |
| 190219e | embedded | 9504 | 0 | 0 | Both programs crashed on starting under libfaketime, because they had replaced `malloc`. |
| 617c83c | 30 machines | 9410 | 183 | 934,864 | **deleted**, once: a batch offered a purged file while its repository was being deleted. |
| f8afd4b | 30 machines | 9308 | 182 | 775,448 | Nothing. |
| 6fb3295 | 30 machines | 9104 | 193 | 1,749,284 | **served**, once: a commit whose repository was deleted under it got a 400, not a 404. |

Each wrong answer came about once in a million operations, so a clean run says little about its mend.
A seed does not repeat timing, so neither does the second run of 9611. [Other tests](overtaken.md) force those races. [The list of bugs](bugs.md) has the rest.

### Since 89b5310

These runs of torture failed. Each shared its machine with other work.

| Seed | Faults | What was wrong |
|---|---|---|
| 401493015, 3753447646 | Only those of disks, on the cluster | No promise was broken, but no collection ended between the faults, at a load of 70 to 100. |
| 2580512299 | The legacy hub's lies | A creation got a 423 while its repository was falsely denied. It [now gets a 503](bugs/set_aside_name_is_said_to_exist.md), with which that seed passed. |
| 2007762990 | All, on the embedded store | Two Xet fetches of a damaged chunk got a 422. That status [now comes only if the damage lasts](bugs/xet_sleeps_on_damage.md). |
| 921570534 | Restores and other mistakes, on the embedded store | A repository stayed blocked as `went-backwards`. [The likely cause](bugs/restore_forgets_remade_branch.md) is fixed, and that seed has since passed twice. |
| 3816511901 | All, on the embedded store | An upload was refused twice in the same words, for damage in two packs. The refusal [now names its pack again](bugs/upload_meets_damage_twice.md). |
| 2049465264 | None, on the embedded store | No promise was broken, but nothing switched until the clients had stopped, at a load of 150 to 200. At that load the seed failed twice more, and once in two runs on b18a9e3. At a load of 45, it had 10 switches on 10bf9d9 and 9 on b18a9e3. Workers [had given way to users](bugs/slow_hub_delays_switches.md), which is a known issue. |
| 1114974580 | All, on the cluster | No promise was broken, but no collection ended between the faults, at a load of 100 to 300. |

On 8ef62cb, two of 532,694 fresh schedules of the simulation failed. Both causes are fixed: [one in reading](bugs/joined_fetch_misses_returned_pack.md),
and [one in `verify`](bugs/listed_repository_taken_for_deleted.md), of which [another form was fixed later](bugs/verify_forgets_unseen_repository.md).
On 30e404f5, 2,040,000 fresh schedules broke no promise. Nor did 1,080,000 on a222d74f, or 2,040,000 on 42e02f26.
On 40b0ce2, one of over 1,700,000 failed, by a bug that [has since been fixed](bugs/empty_hub_lets_a_creation_shadow.md).
None failed of 720,000 on 36b860a, 960,000 on 3200dbb and 430,000 on 10bf9d9.
On b84a01c, two of some 350,000 failed, by [polling during a stall of days](bugs/straddling_commit_waits_for_the_hub.md), which is fixed.

## The recorder's runs

[The recorder](../lab/recorder/README.md) is a second check, of [the whole list of promises](../lab/recorder/PROMISES.md). Every run is here,
the failed ones too. Its operations are requests, with the last reading. The commits between 428b783 and 87da960 were folded into the latter, so their ids,
here and in the journal, now only tell the runs apart.

### Commit 89b5310, before the fixes

Its first version had only the act `load`. That was run 14 times, with 1,069,348 requests and 382 faults, and failed each time, on P4, P6 or P39.
The runs below came next. The short acts were mended and extended between seeds 3110 and 3113.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 3103 | cluster | `load` | 49,690 | 26 | P4: 49, P6: 1, P39: 1 | |
| 3104 | embedded | `load` | 70,253 | 22 | P4: 57, P6: 8, P39: 1 | One planted answer was in fact true, and so was missed. |
| 3110 | embedded | `names` | 5,912 | 17 | P1: 20, P12: 10, P34: 4, P52: 7 | 27 were the recorder's mistakes, and it read too little. |
| 3110 | embedded | `oddities` | 10,703 | 4 | P1: 17, P27: 4, P33: 2, P34: 7 | 12 were the recorder's own mistakes. |
| 3110 | embedded | `lies` | 3,671 | 5 | P32: 2 | |
| 3110 | embedded | `rights` | 4,757 | 7 | P43: 3, P45: 16 | |
| 3110 | embedded | `damage` | 2,241 | 9 | None | |
| 3110 | embedded | `cuts` | 1,450 | 1 | None | |
| 3110 | embedded | `restores` | 3,414 | 10 | None | It read too little. |
| 3110 | embedded | `mistakes` | 1,368 | 2 | P39: 2 | |
| 3110 | embedded | `full` | 3,971 | 4 | None | |
| 3110 | embedded | `attacks` | 2,868 | 1 | None | |
| 3110 | embedded | `upgrade` | 4,322 | 5 | P29: 1 | |
| 3111 | cluster | `damage` | 14,312 | 20 | P13: 2, P38: 4 | |
| 3111 | cluster | `restores` | 3,873 | 7 | P10: 1, P37: 1, P39: 5 | It read too little. |
| 3111 | cluster | `mistakes` | 1,522 | 2 | P39: 1 | |
| 3111 | cluster | `cuts` | 6,848 | 8 | None | |
| 3111 | cluster | `upgrade` | | | No verdict | It was ended by hand: S3 refuses a clock that is two hours off. |
| 3112 | cluster | `upgrade` | 5,424 | 11 | None | |
| 3112 | cluster | `names` | 4,916 | 11 | P34: 4, P5: 29 | |
| 3112 | cluster | `rights` | 4,499 | 7 | P43: 3, P45: 15 | |
| 3113 | embedded | `upgrade` | 4,355 | 5 | P29: 1 | |
| 3113 | embedded | `names` | 4,798 | 14 | P34: 2, P5: 11 | |
| 3113 | embedded | `oddities` | 9,933 | 5 | P1: 7, P27: 4, P34: 4 | |
| 3113 | embedded | `damage` | 3,675 | 9 | P38: 1 | |
| 3113 | embedded | `restores` | 4,015 | 9 | P10: 1, P37: 1, P39: 5 | One planted answer was in fact allowed, and so was missed. |
| 3113 | embedded | `mistakes` | 978 | 1 | P39: 3 | |
| 3114 | embedded | `load` | 71,520 | 18 | P4: 64, P6: 5 | |
| 3115 | cluster | `lies` | 3,241 | 2 | P32: 2 | |
| 3115 | cluster | `attacks` | 2,659 | 1 | None | |
| 3115 | cluster | `mistakes` | 1,149 | 2 | P39: 2 | |
| 3115 | cluster | `oddities` | 8,539 | 5 | P1: 7, P27: 4, P34: 6 | |

Apart from the recorder's own mistakes, these were the bugs behind the breaches.

| Act | Promise | Bug |
|---|---|---|
| `load` | P4 | `aria2_rerun_mixes`, `wget_resume_mixes` |
| | P6 | `refused_commit_is_published` |
| | P39 | `purged_file_reported_lost` |
| `names` | P5, P12 | `purge_in_namesake_destroys_renamed`, `upload_during_rename_is_lost`, `rename_with_reused_name_loses_commit` |
| | P34 | `old_name_leads_to_wrong_repository`. Once an old name got a 404 where the hub redirects it, which may have the same cause. |
| `oddities` | P1 | `pointer_text_is_not_saved`, `push_deletes_a_folder`, `dot_hash_file_never_switches` |
| | P27 | `deleted_annotated_tag_never_switches`, `dot_hash_file_never_switches` |
| | P34 | `step_number_is_taken_for_commit` |
| `lies` | P32 | `false_refs_pass_the_switch` |
| `rights` | P43, P45 | `revoked_token_finishes_held_request`, `stale_yes_for_parallel_requests`, `revoked_on_hub_works_without_hub`, `removed_member_comes_back`, `demoted_member_still_writes` |
| `damage` | P13 | `healthy_member_is_wiped` |
| | P38 | `s3_acknowledges_unreadable_reuse`, `import_inherits_unseen_damage` |
| `restores` | P39 | `undone_deletion_purges_later`, `purged_file_reported_lost` |
| | P10, P37 | The purged file that had to be given up for the second of those. |
| `mistakes` | P39 | `backup_of_rolled_back_store`, `empty_backup_replaces_good_one` |
| `upgrade` | P29 | **Not known before.** With clocks two hours apart, `migrate verify` never ends: every job fails again and again, as if others were changing its record. |

`cuts`, `full` and `attacks` found nothing. So `cuts` does not show `lame_worker_fails_verify`, which needs a longer `verify`.

### Commit 167d28e, after the first fixes

`upgrade` began with the binaries of 89b5310. The machine had more work than cores throughout, and mostly two or three times as much. Every planted answer was caught.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 3120 | embedded | `names` | 4,898 | 13 | P34: 2 | |
| 3120 | embedded | `oddities` | 10,297 | 4 | P1: 3, P27: 3 | |
| 3120 | embedded | `lies` | 3,324 | 4 | None | |
| 3120 | embedded | `rights` | 3,686 | 7 | None | |
| 3120 | embedded | `attacks` | 2,920 | 1 | None | |
| 3121 | embedded | `upgrade` | 4,363 | 5 | None | |
| 3121 | embedded | `mistakes` | 1,290 | 2 | None | |
| 3121 | embedded | `restores` | 4,320 | 10 | None | |
| 3121 | embedded | `damage` | 3,416 | 9 | None | |
| 3121 | embedded | `full` | 3,928 | 4 | None | |
| 3121 | embedded | `cuts` | 2,929 | 2 | None | |
| 3122 | cluster | `names` | 5,016 | 12 | P34: 2 | |
| 3122 | cluster | `oddities` | 8,277 | 6 | P1: 3, P27: 3 | |
| 3122 | cluster | `rights` | 3,188 | 7 | None | |
| 3122 | cluster | `lies` | 3,271 | 2 | None | |
| 3122 | cluster | `attacks` | 2,948 | 1 | None | |
| 3122 | cluster | `cuts` | 13,584 | 8 | P29: 1 | |
| 3123 | cluster | `mistakes` | 1,658 | 2 | None | |
| 3123 | cluster | `restores` | 3,606 | 8 | None | |
| 3123 | cluster | `upgrade` | 5,327 | 11 | None | |
| 3123 | cluster | `damage` | 13,753 | 20 | None | |
| 3124 | embedded | `load` | 76,146 | 25 | P10: 13 | |
| 3125 | cluster | `load` | 41,235 | 31 | P10: 6, P12: 3, P25: 2 | Judged again for the 423, only the 6 of P10 are left. |
| 3126 | embedded | `names` | 4,341 | 13 | None | |
| 3126 | embedded | `restores` | 3,900 | 9 | None | |
| 3126 | embedded | `damage` | 3,655 | 9 | None | |
| 3126 | embedded | `lies` | 3,395 | 4 | None | |
| 3126 | embedded | `rights` | 3,331 | 7 | None | |
| 3126 | embedded | `upgrade` | 4,038 | 5 | None | |
| 3127 | embedded | `load` | 71,973 | 22 | P12: 3, P6: 3 | Judged again for the 423, only those of P6 are left. |
| 3128 | embedded | `load` | 50,316 | 19 | P6: 1 | The hub was real git. |
| 3131 | cluster | `load` | 29,067 | 29 | P10: 1, P12: 30, P25: 2 | Judged again for the 423, only the one of P10 is left. It did too little: most switches took over 12 s. |
| 3135 | cluster | `load` | 33,656 | 31 | None | It did too little: no long copy was resumed. |

These were behind the breaches. The four bugs were known, and were still open at that commit.

| Act | Promise | Cause |
|---|---|---|
| `load` | P6 | `refused_commit_is_published`. Each of these commits had been refused with a 404, since its branch was deleted. |
| | P10, in 3124 and 3125 | aria2 found a wrong digest after an overwrite. See below. |
| | P10, in 3131 | A path was overwritten while `huggingface_hub` 1.23 fetched it, and the library was told to run the download again. That is a cost of [a fix](bugs/library_files_newer_under_older.md), and the judge still counts it. |
| | P12, P25 | A duplicate got a 423 where it used to get a 409. See below. |
| `names` | P34 | `old_name_leads_to_wrong_repository`, in a second form. An old name is used again, and the new repository is deleted. The hub then answers 404, and a gateway serves the repository that had the name first. It needs no fault, and 89b5310 does the same. |
| `oddities` | P1, P27 | `dot_hash_file_never_switches`, for the paths `.#train.py`, `.?/hidden.txt` and `%2F`. |
| `cuts` | P29 | `lame_worker_fails_verify`. The worker that was cut off took its jobs again and again, and `verify` had not ended after 60 s. |

On the cluster only 5, 0 and 4 switches of `load` were seen to end within 12 s and had commits on both sides, against 16 in seed 3103. Every migration finished.
Whether the fixes or the busy machine slowed them is not known. So no cluster run of `load` has passed yet.

Two fixes made the recorder wrong, and it was changed in two places.

- **aria2, from seed 3127 on.** It now [learns of an overwrite from the digest](bugs/aria2_rerun_mixes.md) and exits with 32, where other tools get the 412 that was always allowed.
  The recorder then runs it once more, and that run is judged like any other: it must succeed, and give one whole version. Without an overwrite, that exit is judged as before.
- **Duplicates, in seeds 3128 and 3135.** One that must wait for the migration now [gets a 423](bugs/duplicate_reported_but_not_made.md). The judge allows that exactly where it allowed the 409, and no longer allows the 409.

### Commit 9681124

The machine's load was 29 to 76. On the cluster, 5 of the 12 switches of `load` ended in time, against 16 on 89b5310. The cause is not known.

| Store | Act | Seed | Requests | Faults | Breaches |
|---|---|---|---|---|---|
| cluster | `load` | 4200 | 40,293 | 28 | P20: `listing_omits_served_upload`, which is new, and which 89b5310 has too |
| cluster | `lies`, `restores`, `damage` | 4210 to 4212 | 20,577 | 31 | None |
| embedded | `load` | 4201 | 76,265 | 24 | P6: `refused_commit_is_published` |
| embedded | `lies`, `rights` | 4202, 4203 | 6,725 | 11 | None |
| embedded | `names` | 4204 | 4,097 | 13 | None, but it failed for reading only 74 of the 100 files that it must |
| embedded | `damage`, `mistakes`, `restores` | 4205 to 4207 | 8,782 | 20 | None |
| embedded | `oddities` | 4208 | 9,618 | 5 | P1, P27: `dot_hash_file_never_switches` |

### Commit 428b783

The acts `rescues`, `power`, `clones` and `memory` are new, and so is `full` on the cluster. They were first tried on a build from shortly before that commit.
A first start of seeds 5290 and 5292 ended at once, with a syntax error.

| Seed | Where | Act | Operations | Faults | Breaches | Cause |
|---|---|---|---|---|---|---|
| 5290 | embedded | `power` | 6,870 | 7 | None | |
| 5290 | embedded | `clones` | 1,925 | 1 | P25: 18 | The act expected a 503 from a clone that has stopped. See below. |
| 5290 | embedded | `rescues` | 4,494 | 5 | None | |
| 5290 | embedded | `memory` | 702 | 1 | P14: 10, P17: 2, the recorder: 1 | The act broke off by its own mistake, and so ended the load in the middle of its writes. |
| 5292 | cluster | `power` | 6,932 | 8 | None | |
| 5292 | cluster | `full` | 15,674 | 10 | P10: 1 | Three S3 gateways together had overshot the bucket's quota by more than the purges freed. The act now fills it through one. |
| 5293 | embedded | `memory` | 6,537 | 1 | None | |
| 5293 | embedded | `clones` | 1,788 | 1 | None | |
| 5294 | cluster | `full` | 9,261 | 10 | None | |

A clone that has stopped answers 500, with the code `Damaged` and the name of the command that repairs it. Only the operator can end that state, so the act now allows that
status there, and no longer a 503.

These are the runs of the commit itself. The machine's load was 57 to 191, on 32 cores. Every planted answer was caught. `upgrade` began with 89b5310, unless the table says otherwise.

| Seed | Where | Act | Operations | Faults | Breaches | Cause |
|---|---|---|---|---|---|---|
| 5301 | embedded | `load` | 82,317 | 25 | P6: 4 | `refused_commit_is_published`: three had got a 412, and one a 404. |
| 5301 | embedded | `names` | 4,800 | 14 | None | |
| 5301 | embedded | `oddities` | 10,869 | 6 | P1: 3, P27: 3 | `dot_hash_file_never_switches` |
| 5301 | embedded | `lies` | 3,216 | 4 | None | |
| 5301 | embedded | `rescues` | 4,859 | 6 | None | |
| 5301 | embedded | `rights` | 3,764 | 7 | None | |
| 5301 | embedded | `damage` | 3,177 | 9 | None | |
| 5301 | embedded | `cuts` | 12,844 | 2 | P29: 1 | `lame_worker_fails_verify` |
| 5301 | embedded | `power` | 6,276 | 7 | None | |
| 5301 | embedded | `restores` | 4,026 | 9 | None | |
| 5301 | embedded | `mistakes` | 1,150 | 2 | None | |
| 5301 | embedded | `clones` | 1,744 | 1 | None | |
| 5301 | embedded | `full` | 3,840 | 4 | None | |
| 5301 | embedded | `attacks` | 2,651 | 1 | None | |
| 5301 | embedded | `memory` | 6,811 | 1 | None | |
| 5301 | embedded | `upgrade` | 4,193 | 5 | None | |
| 5300 | cluster | `load` | 42,638 | 33 | None | |
| 5300 | cluster | `names` | 5,746 | 14 | None | |
| 5300 | cluster | `oddities` | 7,550 | 5 | P1: 3, P27: 3 | `dot_hash_file_never_switches` |
| 5300 | cluster | `lies` | 3,445 | 3 | None | |
| 5300 | cluster | `rescues` | 5,090 | 5 | None | |
| 5300 | cluster | `rights` | 3,221 | 7 | None | |
| 5300 | cluster | `damage` | 13,577 | 20 | None | |
| 5300 | cluster | `cuts` | 5,626 | 8 | None | |
| 5300 | cluster | `power` | 6,166 | 8 | None | |
| 5300 | cluster | `full` | 9,214 | 10 | None | |
| 5303 | cluster | `restores` | 4,169 | 7 | None | |
| 5303 | cluster | `mistakes` | 1,491 | 2 | None | |
| 5303 | cluster | `attacks` | 2,610 | 1 | None | |
| 5303 | cluster | `memory` | 6,425 | 1 | None | |
| 5303 | cluster | `upgrade` | 5,310 | 11 | None | |
| 5304 | embedded | `upgrade` | 4,186 | 5 | P9: 4 | It began with version 0.1: `upgrade_refuses_upload_url`. |
| 5305 | cluster | `upgrade` | 3,469 | 11 | P9: 2 | It began with version 0.1: `upgrade_refuses_upload_url`. |
| 5307 | cluster | `load` | 33,224 | 26 | None | It failed for doing too little: no long copy was resumed. The machine's load was at its highest. |

So every breach was of a bug that was known, and open at that commit. Version 0.1's upload URLs were refused a moment after they were given, and not only after 30 s, as that bug's script has it.
Seed 5300 is the first cluster run of `load` to pass. In it 9 of 19 switches were seen to end within 12 s, in seed 5307 10 of 16, and on the embedded store 37 of 41. Nobody has yet
run it on a quiet machine, so it is still not known whether the fixes slowed them. In `memory` a node peaked at 486 and 543 MiB, where its settings allow 832.

A second reader has checked the judge's rule for a duplicate's 423. It allows that status exactly where it allowed the 409. Four wrong answers were planted in the record of seed 5300, and each was
caught: a 409 in its place, a 423 after the switch, one for a source that was made after the start, and one for a copy that exists. As before, a source counts as unswitched until the operator has seen it switch.

Trials by hand found three more bugs, and nothing else.

| Tried | Found |
|---|---|
| 960 inline commits of 1 to 70 files, each racing a purge, and 48 that were held across a switch, half of each on the earlier build | [`purge_refuses_inline_commit`](bugs/purge_refuses_inline_commit.md) |
| Ceph at its full ratio | [`full_ceph_frees_nothing`](bugs/full_ceph_frees_nothing.md) |
| `salvage` after each of nine kinds of write that was not yet imported | [`salvage_drops_acknowledged_tag`](bugs/salvage_drops_acknowledged_tag.md) |
| `recover`, while its new repository is written to, purged or deleted | Nothing. If the owner deletes that repository before it is filled, `verify` passes without a copy. |
| A cluster with TLS, on the earlier build: etcd's ports without a certificate, the bucket without a key, the modes of etcd's files, and tokens and keys in logs, metrics, databases and a backup | Nothing |

### Commit dc3c71f

This is after most of the second landing's fixes, and the later ones were not checked. The machine's load was 59 to 148 when it was looked at. Every planted answer was caught.
`upgrade` began with 89b5310, unless the table says otherwise. Seeds 5406 and 5407 ran the stricter recorder that is described below.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 5401 | embedded | `load` | 74,205 | 28 | None | |
| 5401 | embedded | `names` | 4,945 | 15 | None | |
| 5401 | embedded | `oddities` | 7,734 | 5 | None | |
| 5401 | embedded | `lies` | 3,106 | 4 | None | |
| 5401 | embedded | `rescues` | 6,713 | 6 | None | |
| 5401 | embedded | `rights` | 3,266 | 7 | None | |
| 5401 | embedded | `damage` | 3,235 | 9 | None | |
| 5401 | embedded | `cuts` | 2,730 | 2 | None | |
| 5401 | embedded | `power` | 9,099 | 7 | None | |
| 5401 | embedded | `restores` | 4,080 | 10 | None | |
| 5401 | embedded | `mistakes` | 1,049 | 1 | None | |
| 5401 | embedded | `clones` | 1,629 | 1 | None | |
| 5401 | embedded | `full` | 3,430 | 4 | None | |
| 5401 | embedded | `attacks` | 2,604 | 1 | None | |
| 5401 | embedded | `memory` | 7,032 | 1 | None | |
| 5401 | embedded | `upgrade` | 3,643 | 5 | None | |
| 5400 | cluster | `load` | 40,042 | 30 | None | |
| 5400 | cluster | `names` | 4,477 | 13 | None | |
| 5400 | cluster | `oddities` | 7,414 | 5 | None | |
| 5400 | cluster | `lies` | 2,933 | 3 | None | |
| 5400 | cluster | `rescues` | 6,973 | 4 | None | |
| 5400 | cluster | `rights` | 3,602 | 7 | None | |
| 5400 | cluster | `damage` | 15,136 | 20 | None | |
| 5400 | cluster | `cuts` | 8,849 | 8 | None | |
| 5400 | cluster | `power` | 11,917 | 8 | None | |
| 5400 | cluster | `full` | 8,964 | 10 | None | |
| 5403 | cluster | `restores` | 4,449 | 8 | None | |
| 5403 | cluster | `mistakes` | 1,472 | 2 | None | |
| 5403 | cluster | `attacks` | 2,629 | 1 | None | |
| 5403 | cluster | `memory` | 5,990 | 1 | None | |
| 5403 | cluster | `upgrade` | 5,774 | 11 | None | |
| 5404 | embedded | `upgrade` | 4,562 | 5 | None | It began with version 0.1. |
| 5406 | cluster | `full` | 9,200 | 10 | None | |
| 5407 | embedded | `clones` | 1,639 | 1 | P51: 1 | The second clone refused to start, and the act broke off. See below. |
| 5407 | embedded | `oddities` | 11,229 | 5 | None | |
| 5407 | embedded | `full` | 3,629 | 4 | None | |

None of the four bugs that broke promises on 428b783 showed again. In `load`, 36 of 40 switches were seen to end within 12 s on the embedded store, and 14 of 20 on the cluster.
There curl and wget got the documented 412 in 7 and 13 downloads whose path had not changed since they began. In `memory` a node peaked at 599 and 485 MiB of 832.

**`clones` failed in seed 5407, and was not run again.** Its second clone ended with exit 6, since it lacked the store's last two commits. That is what
[a store on an old disk must do](../docs/operate/runbooks.md). The act clones a disk while its nodes run, and only waits two seconds for them to fall quiet, so they probably
wrote a checkpoint before the clone had started. That race was [mended later](#commit-4669671).

A second reader has checked the three corrections of the acts that were new at 428b783.

| Act | Verdict | Change |
|---|---|---|
| `clones` | A 500 is right for a store that only the operator can mend. But the act allowed any 500, and passed a planted one that had no code. | The code must be `Damaged`, and that plant is now caught. The message [no longer names the command](bugs/errors_show_internal_addresses.md), which is in the node's log. The act still does not ask a stopped clone for a read. |
| `full` | The 507 of seed 5292 was true: the owner had saved 1,133 MiB under a quota of 300. But the act then also read and purged through one gateway alone. | Only the filling goes through one gateway. |
| `full` | It asks for no purge while etcd is full, although P42 promises one. | That was a bug, which 428b783 has too: [`full_etcd_refuses_purge`](bugs/full_etcd_refuses_purge.md). |
| `memory` | The correction only makes the repository that the act uses, and changes no limit. | None. It samples twice a second, and so can miss a short peak. |

Three excuses for fixed bugs are gone. It is now a breach if `huggingface_hub` keeps one version under another's name, or fails its size check with no fault,
or if a commit of one of the odd paths is refused. The records of `load` above had neither of the first two, and a misnamed version that was planted in each was caught.

### Commit 232d6ff

This is after the second landing's last fix. Of 38 runs, with 338,866 operations and 247 faults, two failed, and neither was repeated. Every planted answer was caught.
The machine's load was 23 to 52 when it was looked at. `upgrade` began with 89b5310. Seed 5505 ran beside seed 5501, in case that did not reach its last acts in time.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 5501 | embedded | `load` | 94,973 | 24 | None | |
| 5501 | embedded | `names` | 4,075 | 11 | None | |
| 5501 | embedded | `oddities` | 10,841 | 5 | None | |
| 5501 | embedded | `lies` | 3,411 | 4 | None | |
| 5501 | embedded | `rescues` | 7,208 | 5 | None | |
| 5501 | embedded | `rights` | 3,814 | 7 | None | |
| 5501 | embedded | `damage` | 3,205 | 9 | None | |
| 5501 | embedded | `cuts` | 8,485 | 2 | None | |
| 5501 | embedded | `power` | 5,529 | 7 | None | |
| 5501 | embedded | `restores` | 4,434 | 9 | None | |
| 5501 | embedded | `mistakes` | 1,148 | 2 | None | |
| 5501 | embedded | `clones` | 1,830 | 1 | P51: 1 | The third clone refused to start, and the act broke off. |
| 5501 | embedded | `full` | 3,407 | 4 | None | |
| 5501 | embedded | `attacks` | 2,973 | 1 | None | |
| 5501 | embedded | `memory` | 4,612 | 1 | None | |
| 5501 | embedded | `upgrade` | 4,584 | 5 | None | |
| 5505 | embedded | `restores` | 3,914 | 9 | None | |
| 5505 | embedded | `mistakes` | 1,079 | 1 | None | |
| 5505 | embedded | `clones` | 1,636 | 1 | None | |
| 5505 | embedded | `full` | 3,325 | 4 | None | |
| 5505 | embedded | `attacks` | 2,755 | 1 | None | |
| 5505 | embedded | `memory` | 4,615 | 1 | None | |
| 5505 | embedded | `upgrade` | 4,330 | 5 | None | |
| 5500 | cluster | `load` | 62,452 | 30 | None | |
| 5500 | cluster | `names` | 4,211 | 11 | None | It failed for reading only 86 of the 100 files that it must. |
| 5500 | cluster | `oddities` | 9,633 | 5 | None | |
| 5500 | cluster | `lies` | 3,337 | 3 | None | |
| 5500 | cluster | `rescues` | 6,930 | 5 | None | |
| 5502 | cluster | `rights` | 3,503 | 7 | None | |
| 5502 | cluster | `damage` | 14,073 | 20 | None | |
| 5502 | cluster | `cuts` | 10,912 | 8 | None | |
| 5502 | cluster | `power` | 9,153 | 8 | None | |
| 5502 | cluster | `full` | 8,884 | 10 | None | |
| 5503 | cluster | `restores` | 4,188 | 7 | None | |
| 5503 | cluster | `mistakes` | 1,296 | 1 | None | |
| 5503 | cluster | `attacks` | 2,803 | 1 | None | |
| 5503 | cluster | `memory` | 5,691 | 1 | None | |
| 5503 | cluster | `upgrade` | 5,617 | 11 | None | |

In `load`, curl and wget got the documented 412 in 25 downloads on the embedded store, and 17 on the cluster, whose path had not changed since they began.
Seed 5501 also met the known issue `restore_shows_refused_commit` once. The judge lists both, and counts neither as a breach.

**`names` did too little in seed 5500.** An owner stops at her first unanswered write, and the first kill stopped eight of the twenty at once. No answer was wrong.

**`clones` failed in seed 5501 as it had in seed 5407.** The clone lacked two commits, and ended with exit 6. Both times the disk was cloned ten seconds after the nodes had
started, to within about 0.3 s, which is when each writes a heartbeat. So the nodes never fall quiet, and they very probably moved the checkpoint before the clone had started.
The two commits themselves were not looked at. The refusal is right, and the race is the act's. It was [mended later](#commit-4669671).

A second reader has checked these changes, and attacked some of them.

| Commit | Verdict |
|---|---|
| ca539db, the recorder | Each change makes it stricter. |
| 45d69ad, the tests of a full etcd | It is stricter: another error no longer passes for a full group. |
| f22ee17, a damaged fence | It was only read, and is right for a member that falsely says that a batch was stopped. A fence that is damaged downwards [needed another fix](bugs/lowered_fence_loses_a_write.md). |
| d6b50f8, a link that is made while root waits | Its case holds, but a second link got round it until root became the store's user: [`linked_bucket_has_root_clear_a_folder`](bugs/linked_bucket_has_root_clear_a_folder.md). |
| 25428f1, a pack that is stored again | Nothing was found. Its seed passes, and so do 2,000 schedules of `files-at-switch` from seed 550000000. |
| 232d6ff, a listed repository that is denied | Its case holds, and so do 2,000 schedules of `lies` from that seed. A repository with no copy is still lost (P29): [`verify_forgets_unseen_repository`](bugs/verify_forgets_unseen_repository.md). |

### Commit 4669671

This is before the third landing's fixes. All the acts that there were passed on both stores, in seeds 6000 and 6001. The later seeds tried six new acts, and the corrected `clones` and `names`.
Of 63 runs, with 411,328 operations and 421 faults, nine failed and one was ended by hand. The machine's load was 15 to 237 when it was looked at. `upgrade` and `mixed` began with 89b5310, unless the table says otherwise.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 6001 | embedded | `load` | 74,878 | 25 | None | |
| 6001 | embedded | `names` | 4,444 | 12 | None | |
| 6001 | embedded | `oddities` | 10,411 | 5 | None | |
| 6001 | embedded | `lies` | 3,224 | 4 | None | |
| 6001 | embedded | `rescues` | 7,151 | 5 | None | |
| 6001 | embedded | `rights` | 3,862 | 7 | None | |
| 6001 | embedded | `damage` | 3,853 | 9 | None | |
| 6001 | embedded | `cuts` | 7,900 | 2 | None | |
| 6001 | embedded | `power` | 5,865 | 7 | None | |
| 6001 | embedded | `restores` | 4,167 | 9 | None | |
| 6001 | embedded | `mistakes` | 976 | 1 | None | |
| 6001 | embedded | `clones` | 2,009 | 1 | None | |
| 6001 | embedded | `full` | 3,876 | 4 | None | |
| 6001 | embedded | `attacks` | 2,855 | 1 | None | |
| 6001 | embedded | `memory` | 6,793 | 1 | None | |
| 6001 | embedded | `upgrade` | 4,172 | 5 | None | |
| 6000 | cluster | `load` | 46,061 | 30 | None | |
| 6000 | cluster | `names` | 4,910 | 13 | None | |
| 6000 | cluster | `oddities` | 7,528 | 5 | None | |
| 6000 | cluster | `lies` | 3,035 | 3 | None | |
| 6000 | cluster | `rescues` | 7,012 | 5 | None | |
| 6000 | cluster | `rights` | 3,172 | 7 | None | |
| 6000 | cluster | `damage` | 14,190 | 20 | None | |
| 6000 | cluster | `cuts` | 9,426 | 8 | None | |
| 6000 | cluster | `power` | 7,377 | 8 | None | |
| 6000 | cluster | `restores` | 4,059 | 7 | None | |
| 6000 | cluster | `mistakes` | 1,220 | 2 | None | |
| 6000 | cluster | `full` | 9,506 | 10 | None | |
| 6000 | cluster | `attacks` | 2,628 | 1 | None | |
| 6000 | cluster | `memory` | 7,131 | 1 | None | |
| 6000 | cluster | `upgrade` | 4,804 | 11 | None | |
| 6010 | embedded | `refusals` | 1,674 | 1 | P50: 3 | The act's mistake: it gave `push` its arguments in the wrong order. |
| 6010 | embedded | `space` | 1,697 | 4 | P25: 1 | The act's mistakes: it did not expect the 400 for its own false upload, read too little, and missed a planted amount. |
| 6010 | embedded | `markers` | 1,575 | 1 | P38: 1, P51: 1 | The act did not expect the documented question about a purged file, with both logs gone. |
| 6010 | embedded | `clones` | 1,714 | 1 | None | |
| 6010 | embedded | `mixed` | 4,766 | 6 | None | |
| 6011 | embedded | `refusals` | 2,080 | 1 | P24: 2 | The act's mistake: a push that is refused has still uploaded its file, so only the commits are now compared. |
| 6011 | embedded | `space` | 1,616 | 4 | P36: 1 | The act's first bound, 6 MB for five relatives of 3 MB, rested on deduplication, and 6.2 were used. It is now their size. |
| 6011 | embedded | `markers` | 1,761 | 1 | None | |
| 6011 | embedded | `copies` | 10,043 | 12 | None | |
| 6011 | embedded | `names` | 8,894 | 18 | None | |
| 6012 | cluster | `rejoins` | 5,111 | 5 | P10: 49, P12: 30, P14: 10, P17: 72, P25: 3, the recorder: 1 | The recorder broke off with a group down, since a disk was still busy when it was unmounted. It now waits. With no last reading, the judge had no logs. |
| 6012 | cluster | `markers` | | | No verdict | It was ended by hand, once it had shown `damaged_checkpoint_is_not_named`. |
| 6013 | embedded | `refusals` | 1,841 | 1 | None | |
| 6013 | embedded | `space` | 1,748 | 4 | None | |
| 6013 | embedded | `mixed` | 4,706 | 6 | P10: 1 | It began with version 0.1: `library_upload_fails_at_upgrade`. |
| 6013 | embedded | `upgrade` | 3,808 | 5 | None | It began with version 0.1. |
| 6013 | embedded | `clones` | 1,792 | 1 | None | |
| 6014 | cluster | `rejoins` | 7,477 | 9 | None | |
| 6014 | cluster | `mixed` | 12,522 | 12 | None | |
| 6015 | embedded | `clones` | 1,529 | 1 | P51: 1 | Made to fail, as below. |
| 6016 | embedded | `clones` | 1,662 | 1 | None | See below. |
| 6017 | embedded | `markers` | 1,894 | 1 | None | |
| 6017 | embedded | `damage` | 3,536 | 9 | None | |
| 6017 | embedded | `restores` | 4,034 | 8 | None | |
| 6017 | embedded | `power` | 6,043 | 7 | None | |
| 6018 | cluster | `markers` | 1,475 | 1 | P25: 3 | `damaged_checkpoint_is_not_named` |
| 6018 | cluster | `names` | 7,786 | 24 | None | |
| 6018 | cluster | `refusals` | 1,869 | 1 | None | |
| 6018 | cluster | `space` | 1,486 | 4 | None | |
| 6018 | cluster | `damage` | 13,002 | 20 | None | |
| 6020 | cluster | `upgrade` | 4,207 | 11 | None | It began with version 0.1. |
| 6020 | cluster | `copies` | 9,485 | 12 | None | |

In `load`, curl and wget got the documented 412 in 8 downloads on each store whose path had not changed since they began.

**The race in `clones` was the act's.** Three idle nodes were watched for 15 s, and each committed its heartbeat every five seconds, and nothing else. In seeds 5407 and 5501 the cloning began
0.15 and 0.03 s before the first of three such heartbeats was due. With six seconds between the cloning and the start, the clone refuses in the same words, and lacks three commits (6015).
With the same wait and the nodes frozen, the act passes (6016). So it now freezes them until the clone is ready, and also requires a clone that starts late to refuse.
In the four records that were looked at, one of the old act and three of the new, no upload was acknowledged once both copies ran.

**`names` read too little in seed 5500** because a kill came 0.7 s after the start, when eight of the twenty owners had a request open on that node. Each stopped there, and two more did so later.
Now another owner begins the habit again, under other names, and both are judged. It must still read 100 files.

**Seed 5307 very probably struck before anything was saved.** `load` strikes a worker that has read 12 MB, and reading may run about 100 MiB ahead of saving. Its three strikes came within 2 s
of their orders. By hand, such a kill left 10 MB to resume from if S3 answered at once, and nothing if each request took half a second. `load` is unchanged, and can still do too little in that way.
The act `copies` strikes after 120 MB, and requires every copy to be resumed.

Trials by hand found eight more bugs.

| Tried | Found |
|---|---|
| `salvage`, while the hub shows the repository again | [`failed_salvage_purges_files`](bugs/failed_salvage_purges_files.md) |
| `salvage` and `recover`, with a purge, a limited token, or a default branch | [`recover_undoes_purge`](bugs/recover_undoes_purge.md), [`salvage_widens_token`](bugs/salvage_widens_token.md), [`rescue_forgets_default_branch`](bugs/rescue_forgets_default_branch.md) |
| A shadowed repository that is hidden again | [`verify_forgets_shadowed_repository`](bugs/verify_forgets_shadowed_repository.md) |
| The guard's marks, in an old image and behind a link | [`vouched_image_votes_again`](bugs/vouched_image_votes_again.md), [`etcd_mark_follows_link`](bugs/etcd_mark_follows_link.md) |
| The guard with certificates, and plain URLs | [`plain_peer_ports_pass_for_tls`](bugs/plain_peer_ports_pass_for_tls.md) |
| Claims, notices, checkpoints and each log in S3, one kind at a time: empty, cut short, and with a flipped bit | Nothing more. A damaged checkpoint keeps a node from starting, and a cut entry of the deletion log stops a restore. Each names what to remove. |

### Commit 75be7d3f

This is after most of the third landing's fixes. Of 44 runs, with 289,668 operations and 311 faults, 4 failed. Every planted answer was caught.
The machine's load was 23 to 233 as they ended. `upgrade` and `mixed` began with 89b5310.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 6101 | embedded | `load` | 44,491 | 19 | None | |
| 6101 | embedded | `names` | 8,382 | 28 | None | |
| 6101 | embedded | `oddities` | 9,745 | 6 | None | |
| 6101 | embedded | `lies` | 3,328 | 3 | None | |
| 6101 | embedded | `rescues` | 7,229 | 5 | None | |
| 6101 | embedded | `rights` | 3,638 | 7 | None | |
| 6101 | embedded | `damage` | 4,442 | 9 | None | |
| 6101 | embedded | `cuts` | 6,939 | 2 | None | |
| 6101 | embedded | `power` | 4,428 | 7 | None | |
| 6101 | embedded | `restores` | 3,658 | 9 | None | |
| 6101 | embedded | `mistakes` | 1,098 | 1 | None | |
| 6101 | embedded | `clones` | 1,688 | 1 | None | |
| 6101 | embedded | `full` | 4,713 | 4 | None | |
| 6101 | embedded | `attacks` | 2,860 | 1 | None | |
| 6101 | embedded | `memory` | 8,619 | 1 | P10: 1 | [`neighbour_closes_an_upload`](bugs/neighbour_closes_an_upload.md), which 4669671 has too. It has been fixed since. |
| 6101 | embedded | `upgrade` | 3,647 | 5 | None | |
| 6101 | embedded | `mixed` | 4,725 | 6 | None | |
| 6101 | embedded | `markers` | 1,416 | 1 | P25: 2, P38: 1, P51: 1 | The act did not know a new remedy, and broke off. See below. |
| 6105 | embedded | `markers` | 1,444 | 1 | None | The act was corrected. |
| 6101 | embedded | `copies` | 12,247 | 12 | None | |
| 6101 | embedded | `refusals` | 2,313 | 1 | None | |
| 6101 | embedded | `space` | 1,537 | 4 | None | |
| 6100 | cluster | `load` | 26,887 | 25 | None | |
| 6103 | cluster | `names` | 7,578 | 23 | None | |
| 6103 | cluster | `oddities` | 6,978 | 6 | None | |
| 6103 | cluster | `lies` | 3,120 | 2 | None | |
| 6100 | cluster | `rescues` | 7,092 | 4 | None | |
| 6100 | cluster | `rights` | 2,972 | 7 | None | |
| 6100 | cluster | `damage` | 13,517 | 20 | None | |
| 6100 | cluster | `cuts` | 9,111 | 8 | None | |
| 6100 | cluster | `power` | 6,261 | 8 | None | |
| 6100 | cluster | `restores` | 3,746 | 11 | None | |
| 6100 | cluster | `mistakes` | 1,206 | 1 | None | |
| 6103 | cluster | `full` | 12,313 | 10 | None | |
| 6100 | cluster | `attacks` | 2,411 | 1 | None | |
| 6103 | cluster | `memory` | 4,120 | 1 | P10: 38 | Clients timed out, and it did too little. See below. |
| 6100 | cluster | `upgrade` | 4,173 | 11 | None | |
| 6103 | cluster | `mixed` | 12,945 | 12 | None | |
| 6103 | cluster | `markers` | 1,195 | 1 | P25: 2, P38: 1, P51: 1 | The same. |
| 6107 | cluster | `markers` | 2,161 | 1 | None | The act was corrected. |
| 6103 | cluster | `copies` | 9,741 | 12 | None | |
| 6103 | cluster | `rejoins` | 5,973 | 9 | None | |
| 6100 | cluster | `refusals` | 2,109 | 1 | None | |
| 6103 | cluster | `space` | 1,472 | 4 | None | |

**`markers` failed by its own mistake.** Since 15beac23, a restore that meets a damaged entry of the deletion log names it and points to [the guide](../docs/operate/backup.md#when-an-entry-of-the-deletion-log-is-missing),
which has the operator store the line `end` under that name. The act knew only the earlier advice, to remove it. It now follows the guide, once for each entry that is named, and judges all else as before.
A second reader found that correction as strict: an entry that is named again after its mending is still a breach.

**`memory` failed on the cluster,** at a load of about 200 and with a saturated disk. Of the 24 large uploads 14 had no answer within the client's 45 seconds, and so had all 24 commits of 300 files.
No answer was wrong, and nothing saved was lost. The small requests of other clients took up to 21 s meanwhile, Ceph gave some 500s, and the node at times found that no cell answered.
To see whether the fixes had slowed it, the same seed was then run on two commits side by side, at a load of about 120. These two runs are not counted above, and they do not undo the failure.
They show no great difference, but neither met such a disk, so the cause is likely and not proved.

| Seed | Commit | Load | Operations | Faults | Breaches | The longest large commit |
|---|---|---|---|---|---|---|
| 6103 | 75be7d3f | About 200 | 4,120 | 1 | P10: 38 | No answer in 45 s |
| 6103 | 4669671 | About 120 | 7,401 | 1 | None | 14 s |
| 6103 | 75be7d3f | About 120 | 7,261 | 1 | None | 18 s |

A second reader has checked the tests that changed between 4669671 and cab0f62e.

| Test | Verdict | Change |
|---|---|---|
| `clones` | As strict. But a late clone could end with exit 6 for any reason. As before, no upload is acknowledged once both copies run. | It must say that its disk is an old one. |
| `names`, `drives.py`, `disks.py` | As strict. Owners that were stopped are still judged, the power goes at the same moment, and the same bit rots. | None. |
| `space` | Its bound left room for 8.8 MB of removed files. | All their packs must go, and the relatives may take no more than they did when they were saved. |
| `markers` | Right: P39 leaves out a file that was purged since the backup, and only that file may be given up. | None. |
| `refusals` | Right: P50 is about commits, and the upload was no bad input. But nothing looked at what the last push had committed. | It is run twice, must make one commit in all, and the file must read back whole. |
| `full` | It still asked for no purge while etcd is full, although that bug is fixed. | It then purges, deletes and collects. |
| The four `catches_` tests of `migration/switch.rs` | As strict: each must still end in a wrong version. Three no longer show that the two seconds of their `holds` twins would be enough to see the bug. | None. |
| `a_seed_decides_every_call_and_its_time` | As strict: the same stories, seeds and assertions. | None. |
| `migration/inline.rs` | As strict or stricter, but for one test. The gate of its large commit now stands before any file is back, so its purge no longer strikes a file that has come back. | None. A test of the catalog purges after the first roots, but it purges an uploaded file and no inline one. |

The stricter `space`, `refusals` and `clones` were first tried on 4669671, on the embedded store. They passed in seed 6090, with 1,775, 1,757 and 1,830 operations, and the last form of `space` in seed 6091, with 1,710.

### Commit 30e404f5

This is after the third landing's fixes. Of 27 runs, with 265,734 operations and 206 faults, 1 failed. Every planted answer was caught.
The machine's load was 49 to 95 as they ended. `upgrade` and `mixed` began with 89b5310.
On the cluster, these acts did not run, for lack of time: `names`, `oddities`, `lies`, `rights`, `cuts`, `restores`, `mistakes`, `attacks`, `memory`, `upgrade`, `mixed`, `copies`, `rejoins`, `refusals`, `space`.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 6201 | embedded | `load` | 75,095 | 23 | None | |
| 6201 | embedded | `names` | 8,533 | 22 | None | |
| 6201 | embedded | `oddities` | 10,305 | 5 | None | |
| 6201 | embedded | `lies` | 3,340 | 4 | None | |
| 6201 | embedded | `rescues` | 7,180 | 5 | None | |
| 6201 | embedded | `rights` | 3,930 | 7 | None | |
| 6201 | embedded | `damage` | 3,238 | 9 | None | |
| 6201 | embedded | `cuts` | 8,108 | 2 | None | |
| 6201 | embedded | `power` | 7,243 | 7 | None | |
| 6201 | embedded | `restores` | 4,374 | 9 | None | |
| 6201 | embedded | `mistakes` | 1,291 | 2 | None | |
| 6201 | embedded | `clones` | 1,866 | 1 | None | |
| 6201 | embedded | `full` | 3,721 | 4 | None | |
| 6201 | embedded | `attacks` | 2,708 | 1 | None | |
| 6201 | embedded | `memory` | 6,309 | 1 | None | |
| 6201 | embedded | `upgrade` | 4,128 | 5 | None | |
| 6201 | embedded | `mixed` | 5,066 | 6 | None | It failed for doing too little. See below. |
| 6201 | embedded | `markers` | 1,673 | 1 | None | |
| 6201 | embedded | `copies` | 11,367 | 12 | None | |
| 6201 | embedded | `refusals` | 2,057 | 1 | None | |
| 6201 | embedded | `space` | 1,867 | 4 | None | |
| 6200 | cluster | `load` | 49,547 | 31 | None | |
| 6200 | cluster | `rescues` | 7,622 | 5 | None | |
| 6200 | cluster | `damage` | 14,184 | 20 | None | |
| 6200 | cluster | `power` | 9,481 | 8 | None | |
| 6200 | cluster | `full` | 10,019 | 10 | None | |
| 6200 | cluster | `markers` | 1,482 | 1 | None | |

**`mixed` read 95 saved files, and must read 100.** Its owners had 24 seconds, and 39 of their 134 reads were of files that they had purged, which were rightly refused.
No other request of theirs failed, and the longest took 1.2 s. The same act read 111 on 75be7d3f, so it has little room to spare. It was not changed, and not run again.

A second reader has read these changes to tests, and has not run them.

| Test | Verdict |
|---|---|
| [The simulation's checker of writes](bugs/simulation_blames_a_late_failure.md) | As strict as at 4669671, but for one case: a write that fails after the faults have ended, if a fault made a call of its node fail while it ran. That call may belong to another request of that node. Refusals, stalls and freezes are judged as before, and the write stays open, as it does during faults. |
| `a_guard_does_not_rest_until_it_has_read_a_new_database` | As strict. It only waits until the paused members have stopped, and still needs a first reading that fails and a later one that passes. |

On d9377b43, the embedded acts `lies`, `rescues` and `names` passed with seed 6300.

### Commit b1ad6cc3

Of 44 runs, with 481,884 operations and 367 faults, 2 failed. Every act ran on each store that it is for, and every planted answer was caught.
The machine's load was 40 to 150 as they ended. `upgrade` and `mixed` began with 89b5310. No run was repeated or left out.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 7001 | embedded | `load` | 86,838 | 26 | None | |
| 7001 | embedded | `names` | 5,652 | 15 | None | |
| 7001 | embedded | `oddities` | 10,669 | 5 | None | |
| 7001 | embedded | `lies` | 3,346 | 4 | None | |
| 7001 | embedded | `rescues` | 7,238 | 6 | None | |
| 7001 | embedded | `rights` | 3,852 | 7 | None | |
| 7001 | embedded | `damage` | 3,282 | 9 | None | |
| 7001 | embedded | `cuts` | 8,301 | 2 | None | |
| 7001 | embedded | `power` | 6,614 | 7 | None | |
| 7001 | embedded | `restores` | 4,183 | 8 | None | |
| 7001 | embedded | `mistakes` | 1,049 | 1 | None | |
| 7001 | embedded | `clones` | 1,828 | 1 | None | |
| 7001 | embedded | `full` | 3,428 | 4 | None | |
| 7001 | embedded | `attacks` | 2,676 | 1 | None | |
| 7001 | embedded | `memory` | 6,372 | 1 | None | |
| 7001 | embedded | `markers` | 1,676 | 1 | None | |
| 7001 | embedded | `copies` | 10,550 | 12 | P28: 1 | The act's mistake. See below. |
| 7001 | embedded | `refusals` | 1,815 | 1 | None | |
| 7001 | embedded | `space` | 1,625 | 4 | None | |
| 7001 | embedded | `upgrade` | 4,040 | 5 | None | |
| 7001 | embedded | `mixed` | 4,788 | 6 | None | |
| 7004 | embedded | `load` | 73,927 | 25 | None | With `--git`. |
| 7003 | cluster | `load` | 56,693 | 35 | P10: 1 | `overwrite_refuses_library_download`. See below. |
| 7000 | cluster | `names` | 8,617 | 22 | None | |
| 7003 | cluster | `oddities` | 8,165 | 5 | None | |
| 7000 | cluster | `lies` | 3,429 | 3 | None | |
| 7003 | cluster | `rights` | 3,278 | 7 | None | |
| 7000 | cluster | `cuts` | 10,388 | 8 | None | |
| 7003 | cluster | `restores` | 4,029 | 8 | None | |
| 7000 | cluster | `mistakes` | 1,282 | 1 | None | |
| 7003 | cluster | `rejoins` | 9,661 | 9 | None | |
| 7000 | cluster | `copies` | 12,838 | 12 | None | |
| 7003 | cluster | `attacks` | 2,631 | 1 | None | |
| 7000 | cluster | `memory` | 6,491 | 1 | None | |
| 7003 | cluster | `refusals` | 2,030 | 1 | None | |
| 7000 | cluster | `space` | 1,858 | 4 | None | |
| 7003 | cluster | `upgrade` | 5,769 | 11 | None | |
| 7000 | cluster | `mixed` | 10,424 | 12 | None | |
| 7003 | cluster | `damage` | 15,085 | 20 | None | |
| 7000 | cluster | `power` | 8,108 | 8 | None | |
| 7003 | cluster | `rescues` | 7,388 | 5 | None | |
| 7000 | cluster | `full` | 9,629 | 10 | None | |
| 7002 | cluster | `load` | 38,863 | 32 | None | With `--git`. |
| 7003 | cluster | `markers` | 1,479 | 1 | None | |

**`load` failed on the cluster, before its first fault.** huggingface_hub 0.36 with Xet off got a 412, since its path was overwritten during its download.
The README describes that refusal as a limit, but it breaks P10. In the same run curl or wget got the documented 412 in 5 downloads whose path had not changed since they began.

**`copies` failed on the embedded store, although no byte seems to have been copied twice.** No node's write ended while the worker was frozen, so it most likely held SQLite's lock, and nobody could take its job.
It woke, went on, and switched the repository three seconds later. The act counts only bytes that another attempt resumed. It was not run again. On the embedded store it now also passes a frozen worker that keeps its job, if no byte is read twice.

A second checker gave each of ten owners an exact model of her repositories, through commits, purges, refs, copies, duplicates and a migration, beside collections with no grace.
Her own requests never overlap, and a repository is no longer checked once a write to it has had no answer. It found no breach.

| Seed | Where | Operations | Faults | Breaches |
|---|---|---|---|---|
| 7050 | embedded | 16,334 | 0 | None |
| 7052 | embedded | 29,417 | 29 | None |
| 7051 | cluster | 20,671 | 24 | None |
| 7054 | cluster | 29,827 | 33 | None |

Two more checkers ran on that commit. Their scripts are not in this repository.

| Checker | Seeds | Outcome |
|---|---|---|
| Seven releases of huggingface_hub and `tessera`, during a migration | 1, with no fault; 2, with a failing hub and bucket | No breach in 8,426 events. |
| The same, with gateways killed too | 3, twice | The checker crashed once. Then a commit landed twice, probably by [this bug](bugs/unconfirmed_head_lets_a_retry_undo.md). Release 1.8 hung both times, [probably asleep](bugs/restarted_gateway_hangs_xet.md). |
| The operator's commands in random order, with kills and upgrades | 1 to 8, 11 to 34, 101 to 106, 111 to 114 | No breach. |
| The same, from version 0.1 | 41 to 56, 61 to 72 | Eight ended with a repository [blocked as `pushed-after-purge`](bugs/upgrade_blames_forwarded_commit.md), though nobody had pushed directly. With the waiver seven passed. In seed 69, 89b5310 lost a deleted branch's commit. |

### Commit a222d74f

Of 35 runs, with 320,133 operations and 286 faults, 1 failed. Every planted answer was caught. The machine's load was 53 to 113 as they ended.
`mixed` began with 89b5310. No run was repeated. `upgrade`, `attacks`, `memory` and `clones` were not run, since the next commit was ready.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 7101 | embedded | `load` | 79,660 | 26 | None | |
| 7101 | embedded | `names` | 6,691 | 19 | None | |
| 7101 | embedded | `oddities` | 10,881 | 5 | None | |
| 7101 | embedded | `lies` | 3,333 | 4 | None | |
| 7101 | embedded | `rescues` | 7,232 | 5 | None | |
| 7101 | embedded | `rights` | 3,888 | 7 | None | |
| 7101 | embedded | `damage` | 3,378 | 9 | None | |
| 7101 | embedded | `cuts` | 8,749 | 2 | None | |
| 7101 | embedded | `power` | 6,356 | 7 | None | |
| 7101 | embedded | `restores` | 4,202 | 9 | None | |
| 7101 | embedded | `mistakes` | 1,167 | 1 | None | |
| 7101 | embedded | `full` | 3,145 | 4 | None | |
| 7101 | embedded | `mixed` | 5,698 | 6 | None | |
| 7101 | embedded | `markers` | 1,611 | 1 | None | |
| 7101 | embedded | `copies` | 10,787 | 12 | None | |
| 7101 | embedded | `refusals` | 2,151 | 1 | None | |
| 7101 | embedded | `space` | 2,011 | 4 | None | |
| 7103 | cluster | `load` | 47,141 | 32 | None | It failed for doing too little: no long copy was resumed. |
| 7103 | cluster | `names` | 7,352 | 18 | None | |
| 7100 | cluster | `oddities` | 9,075 | 5 | None | |
| 7100 | cluster | `lies` | 3,416 | 3 | None | |
| 7103 | cluster | `rescues` | 6,960 | 5 | None | |
| 7103 | cluster | `rights` | 3,826 | 7 | None | |
| 7103 | cluster | `damage` | 13,592 | 20 | None | |
| 7100 | cluster | `cuts` | 10,987 | 8 | None | |
| 7100 | cluster | `power` | 8,921 | 8 | None | |
| 7100 | cluster | `restores` | 4,328 | 7 | None | |
| 7100 | cluster | `mistakes` | 1,279 | 2 | None | |
| 7100 | cluster | `full` | 9,447 | 10 | None | |
| 7100 | cluster | `mixed` | 8,574 | 12 | None | |
| 7103 | cluster | `markers` | 1,546 | 1 | None | |
| 7103 | cluster | `copies` | 12,567 | 12 | None | |
| 7103 | cluster | `rejoins` | 6,582 | 9 | None | |
| 7103 | cluster | `refusals` | 1,900 | 1 | None | |
| 7100 | cluster | `space` | 1,700 | 4 | None | |

**`load` did too little on the cluster,** probably as in seed 5307. Its three strikes at long copies came within a second of their orders, most likely before anything was saved.
All three repositories switched within nine seconds. `copies`, which strikes later, passed on both stores.

In the two runs of `load`, curl or wget got the documented 412 in 18 downloads whose path had not changed since they began.
Of 195 scripts of earlier bugs, 194 held. The other is `dead_gateway_stale_cache`, a known issue.

### Commit 42e02f26

Of 42 runs, with 353,793 operations and 304 faults, 1 failed. Every act ran on each store that it is for, and every planted answer was caught.
The machine's load was 75 to 119 as they ended. `upgrade` and `mixed` began with 89b5310. No run was repeated or left out.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 7153 | embedded | `load` | 82,412 | 23 | P10: 1 | `settings_starve_a_duplicate`. See below. |
| 7154 | embedded | `names` | 7,017 | 19 | None | |
| 7154 | embedded | `oddities` | 10,771 | 5 | None | |
| 7154 | embedded | `lies` | 3,286 | 3 | None | |
| 7154 | embedded | `rescues` | 7,305 | 5 | None | |
| 7154 | embedded | `rights` | 3,778 | 7 | None | |
| 7154 | embedded | `damage` | 3,301 | 9 | None | |
| 7154 | embedded | `cuts` | 8,476 | 2 | None | |
| 7154 | embedded | `power` | 5,151 | 7 | None | |
| 7154 | embedded | `restores` | 3,868 | 9 | None | |
| 7154 | embedded | `mistakes` | 1,065 | 2 | None | |
| 7154 | embedded | `clones` | 1,697 | 1 | None | |
| 7154 | embedded | `full` | 3,577 | 4 | None | |
| 7154 | embedded | `attacks` | 2,718 | 1 | None | |
| 7154 | embedded | `memory` | 5,498 | 1 | None | |
| 7154 | embedded | `upgrade` | 4,209 | 5 | None | |
| 7154 | embedded | `mixed` | 5,053 | 6 | None | |
| 7154 | embedded | `markers` | 1,802 | 1 | None | |
| 7154 | embedded | `copies` | 10,916 | 12 | None | |
| 7154 | embedded | `refusals` | 1,879 | 1 | None | |
| 7154 | embedded | `space` | 1,848 | 4 | None | |
| 7150 | cluster | `load` | 47,565 | 32 | None | |
| 7152 | cluster | `names` | 8,883 | 20 | None | |
| 7151 | cluster | `oddities` | 8,597 | 5 | None | |
| 7151 | cluster | `lies` | 3,172 | 3 | None | |
| 7152 | cluster | `rescues` | 6,929 | 4 | None | |
| 7152 | cluster | `rights` | 3,452 | 7 | None | |
| 7152 | cluster | `damage` | 13,061 | 20 | None | |
| 7151 | cluster | `cuts` | 10,980 | 8 | None | |
| 7151 | cluster | `power` | 7,772 | 8 | None | |
| 7151 | cluster | `restores` | 4,295 | 7 | None | |
| 7151 | cluster | `mistakes` | 1,407 | 1 | None | |
| 7151 | cluster | `full` | 9,758 | 10 | None | |
| 7152 | cluster | `attacks` | 2,667 | 1 | None | |
| 7151 | cluster | `memory` | 6,238 | 1 | None | |
| 7152 | cluster | `upgrade` | 5,498 | 11 | None | |
| 7151 | cluster | `mixed` | 9,983 | 12 | None | |
| 7152 | cluster | `markers` | 1,968 | 1 | None | |
| 7152 | cluster | `copies` | 12,301 | 12 | None | |
| 7152 | cluster | `rejoins` | 9,687 | 9 | None | |
| 7152 | cluster | `refusals` | 2,330 | 1 | None | |
| 7151 | cluster | `space` | 1,623 | 4 | None | |

**`load` failed on the embedded store, before its first fault.** An owner's duplicate got a 503 after 1.5 s, in which five changes of its source's settings were acknowledged.
Since [the fix of `duplicate_outlives_hiding`](bugs/duplicate_outlives_hiding.md), such a change makes a duplicate begin anew, and it gave up after three tries. That breaks P10, but loses nothing.
A script showed it three times of three on this commit, and once on a222d74f. It held on b1ad6cc3.

In the two runs of `load`, curl or wget got the documented 412 in 11 downloads whose path had not changed since they began.
Of 195 scripts of earlier bugs, 194 held. The other is `dead_gateway_stale_cache`, a known issue.

### Commit 57fd7438

Of 10 runs, with 144,140 operations and 118 faults, 1 failed. Every planted answer was caught. The machine's load was 147 to 232 as they ended.
`mixed` began with 89b5310. No run was repeated. There was no time for the other acts, so on the cluster only `load` ran.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 7161 | embedded | `load` | 67,153 | 29 | None | |
| 7162 | embedded | `names` | 7,825 | 22 | None | |
| 7162 | embedded | `oddities` | 10,558 | 5 | None | |
| 7162 | embedded | `lies` | 3,465 | 4 | None | |
| 7162 | embedded | `rescues` | 7,493 | 5 | None | |
| 7162 | embedded | `rights` | 3,770 | 7 | None | |
| 7162 | embedded | `restores` | 4,067 | 8 | None | |
| 7162 | embedded | `mixed` | 5,125 | 6 | None | |
| 7162 | embedded | `refusals` | 1,949 | 1 | None | |
| 7160 | cluster | `load` | 32,735 | 31 | P46: 2 | See below. It also did too little: no long copy was resumed. |

**`load` failed on the cluster.** Two uploads were refused for the quota, 0.5 and 13 s after acknowledged purges had emptied the account. The next, 7 s later and through another gateway, was accepted.
Just before those purges, a refusal by the same gateway had taken 4.9 s amid faults of etcd and of a node. After a count a gateway [rested ten times as long as it took](../docs/operate/users.md), and refused on its old estimate meanwhile.
That is very probably [the cause](bugs/slow_count_refuses_freed_room.md). It breaks P46, by which room is free at once after a purge. Nothing was lost.

In the two runs of `load`, curl or wget got the documented 412 in 7 downloads whose path had not changed since they began.
The script of `settings_starve_a_duplicate` held three times of three, but its fix has since been undone. All 73 scripts of earlier lost data and wrong answers held. The other 122 were not run.

### Commit 57fd7438, a second check

Of 21 finished runs, with 188,171 operations and 165 faults, none failed. Every planted answer was caught. The machine's load was 45 to 230 as they ended.
`mixed` began with 89b5310. No run was repeated. One more, `rescues` on the cluster, was stopped unjudged when time ran out. The other acts were not run.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 7201 | embedded | `load` | 62,350 | 23 | None | |
| 7202 | embedded | `oddities` | 10,456 | 4 | None | |
| 7202 | embedded | `names` | 5,439 | 17 | None | |
| 7202 | embedded | `rights` | 4,124 | 7 | None | |
| 7202 | embedded | `lies` | 3,220 | 3 | None | |
| 7202 | embedded | `refusals` | 1,915 | 1 | None | |
| 7202 | embedded | `restores` | 4,610 | 11 | None | |
| 7202 | embedded | `rescues` | 7,761 | 5 | None | |
| 7202 | embedded | `mistakes` | 1,309 | 2 | None | |
| 7202 | embedded | `markers` | 1,686 | 1 | None | |
| 7202 | embedded | `space` | 1,843 | 4 | None | |
| 7202 | embedded | `mixed` | 5,192 | 6 | None | |
| 7202 | embedded | `cuts` | 8,273 | 2 | None | |
| 7202 | embedded | `copies` | 11,180 | 12 | None | |
| 7200 | cluster | `load` | 32,968 | 30 | None | |
| 7203 | cluster | `oddities` | 7,312 | 6 | None | |
| 7203 | cluster | `names` | 5,788 | 13 | None | |
| 7203 | cluster | `rights` | 3,194 | 7 | None | |
| 7203 | cluster | `lies` | 3,396 | 3 | None | |
| 7203 | cluster | `refusals` | 2,195 | 1 | None | |
| 7203 | cluster | `restores` | 3,960 | 7 | None | |
| 7203 | cluster | `rescues` | | | Not judged | Stopped after two minutes, for lack of time. |

In the two runs of `load`, 11 downloads got the documented 412 though their path had not changed since they began.
Of 195 scripts of earlier bugs, 193 held. One of the others is `dead_gateway_stale_cache`, a known issue.

**`import_inherits_unseen_damage` broke off before its verdict,** while the machine's load was about 200. It failed its own precondition, that the base is
migrated alone and into one pack, which comes before it damages anything. It keeps no logs, so which part failed, and why, is not known. It was not repeated.

### Commit 117e9112

Only `load` was run. Of 195 scripts of earlier bugs, 194 held. The other is `dead_gateway_stale_cache`, a known issue.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 7250 | embedded | `load` | 93,530 | 26 | None | 14 downloads got the documented 412, and a restore showed [one refused commit](bugs/restore_shows_refused_commit.md). |
| 7251 | cluster | `load` | 54,368 | 32 | None | 4 downloads got the documented 412. |

### Commit 87da960

Of 45 runs, with 459,312 operations and 392 faults, 3 failed, all for doing too little. None had a breach. Every act ran on each store that it is for, and every planted answer was caught.
The machine's load was 70 to 120 as they ended. `upgrade` and `mixed` began with 89b5310. No run was left out. Two were repeated with a changed recorder, and are listed apart.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 8001 | embedded | `load` | 64,034 | 23 | None | |
| 8008 | embedded | `load` | 55,382 | 24 | None | With `--git`. |
| 8002 | embedded | `damage` | 3,283 | 9 | None | |
| 8002 | embedded | `power` | 5,951 | 7 | None | |
| 8002 | embedded | `full` | 3,928 | 4 | None | |
| 8002 | embedded | `clones` | 1,773 | 1 | None | |
| 8002 | embedded | `cuts` | 8,059 | 2 | None | |
| 8002 | embedded | `copies` | 11,668 | 12 | None | |
| 8002 | embedded | `names` | 9,538 | 27 | None | |
| 8002 | embedded | `oddities` | 10,598 | 4 | None | |
| 8002 | embedded | `upgrade` | 4,454 | 5 | None | |
| 8002 | embedded | `mixed` | 5,341 | 6 | None | |
| 8002 | embedded | `rescues` | 7,401 | 5 | None | |
| 8002 | embedded | `restores` | 4,146 | 9 | None | |
| 8002 | embedded | `lies` | 3,115 | 4 | None | |
| 8002 | embedded | `rights` | 3,619 | 7 | None | |
| 8002 | embedded | `mistakes` | 1,276 | 2 | None | |
| 8002 | embedded | `markers` | 1,704 | 1 | None | |
| 8002 | embedded | `attacks` | 2,919 | 1 | None | |
| 8002 | embedded | `memory` | 6,942 | 1 | None | |
| 8002 | embedded | `refusals` | 1,903 | 1 | None | |
| 8002 | embedded | `space` | 1,708 | 4 | None | |
| 8003 | cluster | `load` | 38,380 | 30 | None | It failed for doing too little: no long copy was resumed. |
| 8006 | cluster | `load` | 34,982 | 28 | None | With `--git`. It failed for doing too little: no long copy was resumed. |
| 8009 | cluster | `load` | 41,317 | 29 | None | It failed for doing too little: no long copy was resumed. |
| 8007 | cluster | `damage` | 13,075 | 20 | None | |
| 8004 | cluster | `power` | 7,114 | 8 | None | |
| 8007 | cluster | `full` | 9,978 | 10 | None | |
| 8004 | cluster | `rejoins` | 7,654 | 9 | None | |
| 8007 | cluster | `cuts` | 9,440 | 8 | None | |
| 8004 | cluster | `copies` | 13,036 | 12 | None | |
| 8007 | cluster | `names` | 6,747 | 17 | None | |
| 8004 | cluster | `oddities` | 8,426 | 6 | None | |
| 8004 | cluster | `upgrade` | 4,767 | 11 | None | |
| 8007 | cluster | `rescues` | 7,193 | 5 | None | |
| 8007 | cluster | `mixed` | 11,154 | 12 | None | |
| 8007 | cluster | `lies` | 3,168 | 3 | None | |
| 8004 | cluster | `restores` | 3,839 | 8 | None | |
| 8004 | cluster | `rights` | 3,745 | 7 | None | |
| 8007 | cluster | `mistakes` | 1,578 | 2 | None | |
| 8007 | cluster | `attacks` | 2,587 | 1 | None | |
| 8004 | cluster | `memory` | 7,320 | 1 | None | |
| 8007 | cluster | `refusals` | 2,065 | 1 | None | |
| 8004 | cluster | `space` | 1,553 | 4 | None | |
| 8004 | cluster | `markers` | 1,452 | 1 | None | |

**`load` did too little on the cluster, three times of three,** as in seeds 5307, 7103 and 7160. It strikes a worker that has read 12 MB, which says nothing of what it has saved.
Its eight such strikes came within 2 s of their orders, and seven of them during or just after a fault of etcd or Ceph. `copies` resumed over 112 MB of each file, on both stores.
To test that explanation, two of those seeds were run with a recorder that strikes after 30 MB of the file's 36, and is otherwise the same. They do not replace the failed runs.
A second reader confirmed the cause: with an object store that takes 0.6 s, nothing is saved by 12 MB. But the later strike would pass a worker that saves twenty times too rarely, so the recorder is unchanged.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 8003 | cluster | `load` | 37,517 | 28 | None | 3 long copies were resumed. |
| 8009 | cluster | `load` | 35,176 | 27 | None | 4 long copies were resumed. |

In the five runs of `load`, 26 downloads got the documented 412 though their path had not changed since they began, and in those two, 9 more.
In the two runs of seed 8009, three duplicates and one `tessera pull` had no answer within 45 s. Each overlapped nine faults or more, which excuses it. What held them was not traced.

**huggingface_hub 1.8 hung in separate scripts,** though in no run of the recorder. Its hf_xet 1.4.3 sleeps for up to 2.5 hours after a request's second error that can be retried.
That breaks P52, but loses nothing, and is very probably what was seen on b1ad6cc3. Every stack that was taken showed it waiting in hf_xet.

| Fault, during a transfer by release 1.8 | Runs | Hung |
|---|---|---|
| None | 1 | 0 |
| The legacy hub fails a download for 10 to 40 s | 5 | 0 |
| The same for 55 or 70 s, so that two fetches get a 503, after 20 s each ([now fixed](bugs/hub_outage_hangs_xet.md)) | 4 | 4 |
| The bucket fails for 15 or 60 s, or the legacy hub fails an upload for 60 s | 5 | 0 |
| The bucket fails a download, or the legacy hub an upload, for 270 s | 2 | 2 |
| The gateway is killed, and started at once | 1 | 0 |
| The gateway is killed, and started after 5 s ([open](bugs/restarted_gateway_hangs_xet.md)) | 5 | 5 |
| The same, with other settings for the client's retries | 4 | 2 |

Downloads by 0.32, 0.34, 0.36, 1.23 and 2.9 outlasted that kill, and those by 0.34, 0.36 and 2.9 the hub's 70 s. Fourteen earlier tries missed their fault, by mistakes of the script.
The recorder would not report such a sleep: it ends a program after 45 s, and any fault in that time excuses it.

### Commit 40b0ce2

Of 42 runs, with 344,134 operations and 311 faults, 2 failed, with one breach each. Neither lost data or gave a wrong answer. Every act ran on each store that it is for, and every planted answer was caught.
The machine's load was 44 to 115 as they ended. `upgrade` and `mixed` began with 89b5310. No run was left out, and none had `--git`. One was repeated with a changed recorder, and is listed apart.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 8101 | embedded | `load` | 75,330 | 24 | P10: 1 | `overwrite_refuses_library_download` |
| 8102 | embedded | `rights` | 3,674 | 7 | None | |
| 8102 | embedded | `names` | 7,490 | 22 | None | |
| 8102 | embedded | `oddities` | 10,886 | 6 | None | |
| 8102 | embedded | `rescues` | 7,172 | 5 | None | |
| 8102 | embedded | `restores` | 3,773 | 9 | None | |
| 8102 | embedded | `upgrade` | 4,448 | 5 | None | |
| 8102 | embedded | `mixed` | 5,232 | 6 | None | |
| 8102 | embedded | `lies` | 3,078 | 4 | None | |
| 8102 | embedded | `damage` | 3,210 | 9 | None | |
| 8102 | embedded | `power` | 5,750 | 7 | None | |
| 8102 | embedded | `full` | 3,467 | 4 | None | |
| 8102 | embedded | `clones` | 1,796 | 1 | None | |
| 8102 | embedded | `mistakes` | 992 | 1 | None | |
| 8102 | embedded | `cuts` | 12,696 | 2 | P29: 1 | `silent_link_holds_verify` |
| 8102 | embedded | `attacks` | 2,697 | 1 | None | |
| 8102 | embedded | `markers` | 1,604 | 1 | None | |
| 8102 | embedded | `refusals` | 1,892 | 1 | None | |
| 8102 | embedded | `copies` | 10,160 | 12 | None | |
| 8102 | embedded | `space` | 1,854 | 4 | None | |
| 8102 | embedded | `memory` | 4,667 | 1 | None | |
| 8103 | cluster | `load` | 45,757 | 33 | None | |
| 8107 | cluster | `damage` | 13,560 | 20 | None | |
| 8104 | cluster | `power` | 8,166 | 8 | None | |
| 8104 | cluster | `upgrade` | 4,947 | 11 | None | |
| 8107 | cluster | `mixed` | 9,297 | 12 | None | |
| 8104 | cluster | `rejoins` | 8,967 | 9 | None | |
| 8107 | cluster | `rescues` | 6,987 | 5 | None | |
| 8107 | cluster | `names` | 7,469 | 18 | None | |
| 8104 | cluster | `restores` | 4,403 | 8 | None | |
| 8107 | cluster | `full` | 9,727 | 10 | None | |
| 8104 | cluster | `markers` | 1,633 | 1 | None | |
| 8107 | cluster | `cuts` | 10,505 | 8 | None | |
| 8104 | cluster | `rights` | 3,250 | 7 | None | |
| 8107 | cluster | `mistakes` | 1,468 | 2 | None | |
| 8104 | cluster | `oddities` | 8,268 | 5 | None | |
| 8104 | cluster | `copies` | 11,435 | 12 | None | |
| 8107 | cluster | `lies` | 3,389 | 3 | None | |
| 8107 | cluster | `refusals` | 2,339 | 1 | None | |
| 8104 | cluster | `space` | 1,484 | 4 | None | |
| 8107 | cluster | `attacks` | 2,423 | 1 | None | |
| 8104 | cluster | `memory` | 6,792 | 1 | None | |

| Act | Promise | What happened |
|---|---|---|
| `load` | P10 | `overwrite_refuses_library_download`, a known issue. With no fault, huggingface_hub 0.34 without Xet was told to run a download again. A commit to its path was acknowledged during it. That release gets the refusal as a 503, and not a 412. |
| `cuts` | P29 | `silent_link_holds_verify`, which is new, though 87da960 has it too. `verify` had not ended after 60 s, since the worker that was cut off held one job for up to 58 s. The next two ended well, in 6 and 7 s. |

**A worker whose link to the legacy hub goes silent holds its jobs for about a minute.** A read's 20 s of retries begin at its first failure, and on a connection that was already open that comes after 30 s of silence.
That the failed run met such a connection is inferred from its timing. To test that explanation, its seed was run with one more `verify` before the cut, which leaves connections open, and a limit of 110 s. These runs do not replace the failed one.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 8102 | embedded | `cuts` | 14,680 | 2 | None | `verify` took 59.5 s. |
| 8102 | embedded | `cuts` | 14,859 | 2 | None | On 87da960. `verify` took 56.6 s. |

A separate script ran once on each commit. `verify` took 66 s here and 68 s on 87da960 if one worker's link was silent, 23 s on both if it refused, and 2 to 3 s with no fault.

In the two runs of `load`, 12 downloads got the documented 412 though their path had not changed since they began. Both runs resumed long copies.

One fix came after this check: [a salvage counts one more kind of ref](bugs/salvage_overlooks_remade_ref.md).

### Commit b18a9e3

Of 44 runs, with 321,859 operations and 290 faults, 2 failed, because their clusters never started. The other 42 found no breach. They cover every act on each store that it is for, and caught every planted answer.
The machine's load was 37 to 110 as they ended. `upgrade` and `mixed` began with 89b5310. No run was left out, and none had `--git`.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 9001 | embedded | `load` | 71,669 | 22 | None | |
| 9002 | cluster | `markers` | 1,721 | 1 | None | |
| 9003 | cluster | `load` | 36,484 | 27 | None | |
| 9004 | embedded | `names` | 5,997 | 17 | None | |
| 9005 | embedded | `rights` | 3,569 | 7 | None | |
| 9006 | embedded | `oddities` | 10,526 | 5 | None | |
| 9007 | embedded | `rescues` | 7,872 | 6 | None | |
| 9008 | embedded | `restores` | 3,814 | 8 | None | |
| 9009 | embedded | `upgrade` | 4,224 | 5 | None | |
| 9010 | embedded | `mixed` | 4,943 | 6 | None | |
| 9011 | embedded | `lies` | 3,200 | 4 | None | |
| 9012 | cluster | `damage` | 14,388 | 20 | None | |
| 9013 | cluster | `power` | 5,919 | 8 | None | |
| 9014 | cluster | `upgrade` | 5,022 | 11 | None | |
| 9015 | cluster | `mixed` | 10,782 | 12 | None | |
| 9016 | cluster | `rejoins` | 7,945 | 9 | None | |
| 9017 | cluster | `rescues` | 119 | 0 | P14: 10, the recorder: 1 | Its cluster never started, so the last reading failed and no planted answer was caught. |
| 9018 | cluster | `names` | 119 | 0 | P14: 10, the recorder: 1 | Its cluster never started, so the last reading failed and no planted answer was caught. |
| 9019 | embedded | `damage` | 3,466 | 9 | None | |
| 9020 | embedded | `power` | 4,294 | 7 | None | |
| 9021 | embedded | `full` | 3,246 | 4 | None | |
| 9022 | embedded | `clones` | 1,655 | 1 | None | |
| 9023 | embedded | `cuts` | 7,172 | 2 | None | |
| 9024 | embedded | `copies` | 10,794 | 12 | None | |
| 9025 | embedded | `mistakes` | 1,069 | 1 | None | |
| 9026 | embedded | `markers` | 1,612 | 1 | None | |
| 9027 | embedded | `attacks` | 2,694 | 1 | None | |
| 9028 | embedded | `memory` | 6,287 | 1 | None | |
| 9029 | embedded | `refusals` | 2,032 | 1 | None | |
| 9030 | embedded | `space` | 1,803 | 4 | None | |
| 9031 | cluster | `restores` | 4,015 | 8 | None | |
| 9032 | cluster | `full` | 10,057 | 10 | None | |
| 9033 | cluster | `cuts` | 9,407 | 8 | None | |
| 9034 | cluster | `copies` | 11,228 | 12 | None | |
| 9035 | cluster | `oddities` | 7,635 | 4 | None | |
| 9036 | cluster | `mistakes` | 1,323 | 1 | None | |
| 9037 | cluster | `rights` | 3,677 | 7 | None | |
| 9038 | cluster | `lies` | 3,450 | 3 | None | |
| 9039 | cluster | `space` | 1,877 | 4 | None | |
| 9040 | cluster | `memory` | 6,907 | 1 | None | |
| 9041 | cluster | `refusals` | 2,024 | 1 | None | |
| 9042 | cluster | `attacks` | 2,499 | 1 | None | |
| 9043 | cluster | `rescues` | 7,492 | 5 | None | In place of 9017. |
| 9044 | cluster | `names` | 5,831 | 13 | None | In place of 9018. |

In the two failed runs, `cluster up` had started no daemon after 300 s, and the 119 operations only filled the legacy hub. It was waiting for one of the laboratory's 20 blocks of ports. Another process
on the machine held the locks on at least 17 of them, and a block is freed only when its process ends. Once that one had ended, both acts were run with new seeds.

In the two runs of `load`, 11 downloads got the documented 412 though their path had not changed since they began. Both runs resumed long copies.
`cuts` passed on both stores, although `silent_link_holds_verify` is open in this commit.

Beside those, three testers ran loads and checkers of their own on this commit, and found 19 bugs, which have [their pages](bugs). The tester of the core made 173,721 requests
under 535 faults in 11 runs, of which three were on 40b0ce2. They found no lost data and no wrong bytes. Two of those runs failed through the tester's own stand-in hub and client.

### Commit 3200dbb

Of 42 runs, with 344,188 operations and 311 faults, 1 failed, on a known issue. The other 41 found no breach. The runs cover every act on each store that it is for, and caught every planted answer.
The machine's load was 53 to 110 as they ended. `upgrade` and `mixed` began with 89b5310. No run was left out or repeated, and none had `--git`.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 9101 | embedded | `load` | 76,780 | 25 | None | |
| 9102 | cluster | `markers` | 1,498 | 1 | None | |
| 9103 | cluster | `load` | 44,442 | 30 | P10: 1 | `overwrite_refuses_library_download`. See below. |
| 9104 | embedded | `names` | 6,744 | 19 | None | |
| 9105 | embedded | `rights` | 3,735 | 7 | None | |
| 9106 | embedded | `oddities` | 10,001 | 5 | None | |
| 9107 | embedded | `rescues` | 6,823 | 5 | None | |
| 9108 | embedded | `restores` | 4,239 | 10 | None | |
| 9109 | embedded | `upgrade` | 4,165 | 5 | None | |
| 9110 | embedded | `mixed` | 4,894 | 6 | None | |
| 9111 | embedded | `lies` | 3,349 | 4 | None | |
| 9112 | cluster | `damage` | 14,080 | 20 | None | |
| 9113 | cluster | `power` | 8,491 | 8 | None | |
| 9114 | cluster | `upgrade` | 4,869 | 11 | None | |
| 9115 | cluster | `mixed` | 10,308 | 12 | None | |
| 9116 | cluster | `rejoins` | 8,026 | 9 | None | |
| 9117 | cluster | `rescues` | 7,712 | 4 | None | |
| 9118 | cluster | `names` | 7,800 | 21 | None | |
| 9119 | embedded | `damage` | 3,625 | 9 | None | |
| 9120 | embedded | `power` | 5,925 | 7 | None | |
| 9121 | embedded | `full` | 4,047 | 4 | None | |
| 9122 | embedded | `clones` | 1,797 | 1 | None | |
| 9123 | embedded | `cuts` | 8,276 | 2 | None | |
| 9124 | embedded | `copies` | 11,151 | 12 | None | |
| 9125 | embedded | `mistakes` | 1,276 | 2 | None | |
| 9126 | embedded | `markers` | 1,869 | 1 | None | |
| 9127 | embedded | `attacks` | 2,653 | 1 | None | |
| 9128 | embedded | `memory` | 6,484 | 1 | None | |
| 9129 | embedded | `refusals` | 1,931 | 1 | None | |
| 9130 | embedded | `space` | 1,745 | 4 | None | |
| 9131 | cluster | `restores` | 3,921 | 9 | None | |
| 9132 | cluster | `full` | 10,293 | 10 | None | |
| 9133 | cluster | `cuts` | 9,852 | 8 | None | |
| 9134 | cluster | `copies` | 12,272 | 12 | None | |
| 9135 | cluster | `oddities` | 8,118 | 6 | None | |
| 9136 | cluster | `mistakes` | 1,154 | 2 | None | |
| 9137 | cluster | `rights` | 3,196 | 7 | None | |
| 9138 | cluster | `lies` | 3,400 | 3 | None | |
| 9139 | cluster | `space` | 1,438 | 4 | None | |
| 9140 | cluster | `memory` | 6,844 | 1 | None | |
| 9141 | cluster | `refusals` | 2,350 | 1 | None | |
| 9142 | cluster | `attacks` | 2,615 | 1 | None | |

In 9103, six seconds before the first fault, huggingface_hub 0.34.4 without Xet got a 503 that told it to run a download again. A commit to its path was acknowledged 0.42 s into that download, which lasted 0.66 s.
It was given no wrong bytes. This is [`overwrite_refuses_library_download`](bugs/overwrite_refuses_library_download.md), which is open. That issue's script, run with 0.34.4, gets the same 503 from this commit and from b18a9e3.

In the two runs of `load`, 20 downloads got the documented 412 though their path had not changed since they began. Both runs resumed long copies.

### Commit 10bf9d9

Of 42 runs, with 327,030 operations and 304 faults, none failed. The machine's load was up to 268 as they ended.
`upgrade` and `mixed` began with 89b5310. No run was repeated, and none had `--git`.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 9145 | embedded | `load` | 64,793 | 24 | None | |
| 9146 | cluster | `markers` | 1,294 | 1 | None | |
| 9147 | cluster | `load` | 41,054 | 32 | None | |
| 9148 | embedded | `names` | 6,840 | 20 | None | |
| 9149 | embedded | `rights` | 3,507 | 7 | None | |
| 9150 | embedded | `oddities` | 9,327 | 5 | None | |
| 9151 | embedded | `rescues` | 7,336 | 5 | None | |
| 9152 | embedded | `restores` | 3,725 | 9 | None | |
| 9153 | embedded | `upgrade` | 4,382 | 5 | None | |
| 9154 | embedded | `mixed` | 4,706 | 6 | None | |
| 9155 | embedded | `lies` | 3,292 | 3 | None | |
| 9156 | cluster | `damage` | 13,898 | 20 | None | |
| 9157 | cluster | `power` | 8,083 | 8 | None | |
| 9158 | cluster | `upgrade` | 5,061 | 11 | None | |
| 9159 | cluster | `mixed` | 10,251 | 12 | None | |
| 9160 | cluster | `rejoins` | 8,057 | 9 | None | |
| 9161 | cluster | `rescues` | 7,185 | 4 | None | |
| 9162 | cluster | `names` | 6,835 | 18 | None | |
| 9163 | embedded | `damage` | 3,074 | 9 | None | |
| 9164 | embedded | `power` | 6,249 | 7 | None | |
| 9165 | embedded | `full` | 3,941 | 4 | None | |
| 9166 | embedded | `clones` | 2,021 | 1 | None | |
| 9167 | embedded | `cuts` | 8,430 | 2 | None | |
| 9168 | embedded | `copies` | 10,995 | 12 | None | |
| 9169 | embedded | `mistakes` | 1,114 | 1 | None | |
| 9170 | embedded | `markers` | 1,579 | 1 | None | |
| 9171 | embedded | `attacks` | 2,604 | 1 | None | |
| 9172 | embedded | `memory` | 7,238 | 1 | None | |
| 9173 | embedded | `refusals` | 2,058 | 1 | None | |
| 9174 | embedded | `space` | 1,592 | 4 | None | |
| 9175 | cluster | `restores` | 3,737 | 8 | None | |
| 9176 | cluster | `full` | 10,793 | 10 | None | |
| 9177 | cluster | `cuts` | 9,441 | 8 | None | |
| 9178 | cluster | `copies` | 12,091 | 12 | None | |
| 9179 | cluster | `oddities` | 8,871 | 4 | None | |
| 9180 | cluster | `mistakes` | 1,145 | 2 | None | |
| 9181 | cluster | `rights` | 4,212 | 7 | None | |
| 9182 | cluster | `lies` | 3,128 | 3 | None | |
| 9183 | cluster | `space` | 1,832 | 4 | None | |
| 9184 | cluster | `memory` | 6,314 | 1 | None | |
| 9185 | cluster | `refusals` | 2,385 | 1 | None | |
| 9186 | cluster | `attacks` | 2,560 | 1 | None | |

In the two runs of `load`, 8 downloads got the documented 412 though their path had not changed since they began.
Of 195 scripts of earlier bugs, 194 held. The other is `dead_gateway_stale_cache`, a known issue.

Scripts that were aimed at this commit's fixes found two breaches that these runs did not. They are [one of P29](bugs/verify_skips_git_on_a_stale_description.md),
which was new in this commit and has been fixed since, and [one of P50](bugs/partial_push_takes_a_hidden_commit.md).

### Commit dd5d9dd (the code of 10bf9d9)

Of 44 runs, with 424,168 operations and 354 faults, 3 failed.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 9201 | embedded | `load` | 76,015 | 22 | None of a promise | Failed: huggingface_hub could not be started. |
| 9202 | cluster | `markers` | 1,920 | 1 | None | |
| 9203 | cluster | `load` | 42,109 | 31 | None of a promise | Failed: huggingface_hub could not be started. |
| 9204 | embedded | `names` | 5,900 | 17 | None | |
| 9205 | embedded | `rights` | 3,802 | 7 | None | |
| 9206 | embedded | `oddities` | 10,513 | 6 | None | |
| 9207 | embedded | `rescues` | 7,054 | 5 | None | |
| 9208 | embedded | `restores` | 4,192 | 9 | None | |
| 9209 | embedded | `upgrade` | 4,373 | 5 | None | |
| 9210 | embedded | `mixed` | 5,088 | 6 | None | |
| 9211 | embedded | `lies` | 3,406 | 3 | None | |
| 9212 | cluster | `damage` | 14,161 | 20 | None | |
| 9213 | cluster | `power` | 5,712 | 8 | None | |
| 9214 | cluster | `upgrade` | 4,351 | 11 | None | |
| 9215 | cluster | `mixed` | 13,129 | 12 | None | |
| 9216 | cluster | `rejoins` | 7,645 | 9 | None | |
| 9217 | cluster | `rescues` | 7,258 | 5 | None | |
| 9218 | cluster | `names` | 6,805 | 20 | None | |
| 9219 | embedded | `damage` | 3,225 | 9 | None | |
| 9220 | embedded | `power` | 6,824 | 7 | None | |
| 9221 | embedded | `full` | 4,673 | 4 | None | |
| 9222 | embedded | `clones` | 1,662 | 1 | None | |
| 9223 | embedded | `cuts` | 7,539 | 2 | None | |
| 9224 | embedded | `copies` | 10,522 | 12 | None | |
| 9225 | embedded | `mistakes` | 958 | 1 | None | |
| 9226 | embedded | `markers` | 1,742 | 1 | None | |
| 9227 | embedded | `attacks` | 2,791 | 1 | None | |
| 9228 | embedded | `memory` | 7,255 | 1 | None | |
| 9229 | embedded | `refusals` | 1,946 | 1 | None | |
| 9230 | embedded | `space` | 1,629 | 4 | None | |
| 9231 | cluster | `restores` | 4,011 | 9 | None | |
| 9232 | cluster | `full` | 10,897 | 10 | None | |
| 9233 | cluster | `cuts` | 8,905 | 8 | None | |
| 9234 | cluster | `copies` | 10,341 | 12 | None | |
| 9235 | cluster | `oddities` | 6,521 | 6 | None | |
| 9236 | cluster | `mistakes` | 1,172 | 1 | None | |
| 9237 | cluster | `rights` | 3,085 | 7 | None | |
| 9238 | cluster | `lies` | 3,517 | 3 | None | |
| 9239 | cluster | `space` | 1,606 | 4 | None | |
| 9240 | cluster | `memory` | 7,478 | 1 | None | |
| 9241 | cluster | `refusals` | 2,192 | 1 | None | |
| 9242 | cluster | `attacks` | 2,784 | 1 | None | |
| 9245 | embedded | `load` | 56,879 | 21 | None | In place of 9201. |
| 9247 | cluster | `load` | 30,581 | 29 | None | In place of 9203. Failed: no long copy was resumed. |

No run found a breach, and each caught every planted answer. The machine's load was 45 to 265 as they ended. `upgrade` and `mixed` began with 89b5310. No run had `--git`.

In 9201 and 9203, the installed releases of huggingface_hub linked to a Python that had been deleted. Five of the recorder's clients ended with an exception in each, and neither run used that library or hf_xet.
Both acts were run once more, with new seeds and mended links. Of those, 9247 did too little: it must see one long copy resumed (P28), and saw none. It was not repeated. Seed 9203 saw that on the cluster, and 9201 and 9245 on the embedded store.

In the four runs of `load`, 31 downloads got the documented 412 though their path had not changed since they began. That breaks P10 as it is listed.

Scripts found breaches that these runs did not, among them [an object that cannot be read](bugs/bad_sector_never_heals.md), [a lost folder](bugs/lost_folder_refuses_healing.md)
and [a suspended machine](bugs/suspended_node_trusts_its_cache.md). One run of the tests [found another by chance](bugs/renamed_back_is_shadowed.md).

### Commit 34944e3

Of 42 runs, with 343,180 operations and 308 faults, 1 failed.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 9301 | embedded | `load` | 79,518 | 23 | P21: 6 | Failed. |
| 9302 | cluster | `markers` | 1,564 | 1 | None | |
| 9303 | cluster | `load` | 43,719 | 33 | None | |
| 9304 | embedded | `names` | 8,964 | 24 | None | |
| 9305 | embedded | `rights` | 3,854 | 7 | None | |
| 9306 | embedded | `oddities` | 9,885 | 4 | None | |
| 9307 | embedded | `rescues` | 7,689 | 5 | None | |
| 9308 | embedded | `restores` | 4,147 | 9 | None | |
| 9309 | embedded | `upgrade` | 4,000 | 5 | None | |
| 9310 | embedded | `mixed` | 5,202 | 6 | None | |
| 9311 | embedded | `lies` | 3,086 | 4 | None | |
| 9312 | cluster | `damage` | 13,163 | 20 | None | |
| 9313 | cluster | `power` | 8,042 | 8 | None | |
| 9314 | cluster | `upgrade` | 5,226 | 11 | None | |
| 9315 | cluster | `mixed` | 9,704 | 12 | None | |
| 9316 | cluster | `rejoins` | 9,674 | 9 | None | |
| 9317 | cluster | `rescues` | 7,175 | 5 | None | |
| 9318 | cluster | `names` | 6,836 | 14 | None | |
| 9319 | embedded | `damage` | 3,863 | 9 | None | |
| 9320 | embedded | `power` | 7,510 | 7 | None | |
| 9321 | embedded | `full` | 3,256 | 4 | None | |
| 9322 | embedded | `clones` | 1,648 | 1 | None | |
| 9323 | embedded | `cuts` | 8,500 | 2 | None | |
| 9324 | embedded | `copies` | 11,440 | 12 | None | |
| 9325 | embedded | `mistakes` | 1,022 | 1 | None | |
| 9326 | embedded | `markers` | 1,548 | 1 | None | |
| 9327 | embedded | `attacks` | 2,858 | 1 | None | |
| 9328 | embedded | `memory` | 6,563 | 1 | None | |
| 9329 | embedded | `refusals` | 2,057 | 1 | None | |
| 9330 | embedded | `space` | 1,583 | 4 | None | |
| 9331 | cluster | `restores` | 4,447 | 9 | None | |
| 9332 | cluster | `full` | 10,421 | 10 | None | |
| 9333 | cluster | `cuts` | 8,854 | 8 | None | |
| 9334 | cluster | `copies` | 10,000 | 12 | None | |
| 9335 | cluster | `oddities` | 6,057 | 7 | None | |
| 9336 | cluster | `mistakes` | 1,143 | 2 | None | |
| 9337 | cluster | `rights` | 3,216 | 7 | None | |
| 9338 | cluster | `lies` | 3,315 | 2 | None | |
| 9339 | cluster | `space` | 1,244 | 4 | None | |
| 9340 | cluster | `memory` | 6,735 | 1 | None | |
| 9341 | cluster | `refusals` | 1,992 | 1 | None | |
| 9342 | cluster | `attacks` | 2,460 | 1 | None | |

Each run caught every planted answer, and none was repeated. The machine's load was 21 to 100 as they ended. `upgrade` and `mixed` began with 89b5310. No run had `--git`.

In 9301, a repository was deleted before its switch while the legacy hub was failing. The hub did it, but the owner got a 503. She made the name again, so Tessera set its copy aside, and she deleted the new one with a 200.
A download URL of the first was then served six times. That [breaks P21](bugs/old_url_outlives_a_lost_deletion.md). The bytes were the file's own, and nothing was lost. A script shows the same on dd5d9dd and 89b5310, and holds if the hub's answer is not lost.

In the two runs of `load`, 11 downloads got the documented 412 though their path had not changed since they began. That breaks P10 as it is listed.
In 9301, one commit that crossed a switch and was refused is in the restored log, since the legacy hub has it (P39, as weakened).

Scripts found three breaches that these runs did not. Each needs a copy that waits for its switch, and its salvage:

- P34. If git fails during `verify`, that passes without storing the default branch of an earlier release's copy. b84a01c has fixed that.
- P34. In an earlier release's copy, a name that is both a branch and a tag means the branch, whatever it meant on the legacy hub.
- P43. A token loses a limit that it has gained since its trial, if the hub's operator token has changed. `verify` names the token.

### Commit b84a01c

Of 42 runs, with 334,502 operations and 306 faults, none failed.

| Seed | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|
| 9401 | embedded | `load` | 68,142 | 27 | None | |
| 9402 | cluster | `markers` | 1,353 | 1 | None | |
| 9403 | cluster | `load` | 42,270 | 32 | None | |
| 9404 | embedded | `names` | 6,890 | 20 | None | |
| 9405 | embedded | `rights` | 3,867 | 7 | None | |
| 9406 | embedded | `oddities` | 9,581 | 5 | None | |
| 9407 | embedded | `rescues` | 7,156 | 5 | None | |
| 9408 | embedded | `restores` | 4,455 | 9 | None | |
| 9409 | embedded | `upgrade` | 4,303 | 5 | None | |
| 9410 | embedded | `mixed` | 5,052 | 6 | None | |
| 9411 | embedded | `lies` | 3,497 | 4 | None | |
| 9412 | cluster | `damage` | 14,936 | 20 | None | |
| 9413 | cluster | `power` | 8,956 | 8 | None | |
| 9414 | cluster | `upgrade` | 5,429 | 11 | None | |
| 9415 | cluster | `mixed` | 10,188 | 12 | None | |
| 9416 | cluster | `rejoins` | 7,847 | 9 | None | |
| 9417 | cluster | `rescues` | 7,172 | 4 | None | |
| 9418 | cluster | `names` | 6,270 | 16 | None | |
| 9419 | embedded | `damage` | 3,452 | 9 | None | |
| 9420 | embedded | `power` | 6,423 | 7 | None | |
| 9421 | embedded | `full` | 3,476 | 4 | None | |
| 9422 | embedded | `clones` | 1,731 | 1 | None | |
| 9423 | embedded | `cuts` | 9,058 | 2 | None | |
| 9424 | embedded | `copies` | 10,594 | 12 | None | |
| 9425 | embedded | `mistakes` | 1,231 | 2 | None | |
| 9426 | embedded | `markers` | 1,815 | 1 | None | |
| 9427 | embedded | `attacks` | 3,016 | 1 | None | |
| 9428 | embedded | `memory` | 5,166 | 1 | None | |
| 9429 | embedded | `refusals` | 2,010 | 1 | None | |
| 9430 | embedded | `space` | 1,677 | 4 | None | |
| 9431 | cluster | `restores` | 4,166 | 7 | None | |
| 9432 | cluster | `full` | 9,561 | 10 | None | |
| 9433 | cluster | `cuts` | 10,674 | 8 | None | |
| 9434 | cluster | `copies` | 12,581 | 12 | None | |
| 9435 | cluster | `oddities` | 8,728 | 4 | None | |
| 9436 | cluster | `mistakes` | 1,323 | 2 | None | |
| 9437 | cluster | `rights` | 3,218 | 7 | None | |
| 9438 | cluster | `lies` | 3,401 | 3 | None | |
| 9439 | cluster | `space` | 1,683 | 4 | None | |
| 9440 | cluster | `memory` | 7,123 | 1 | None | |
| 9441 | cluster | `refusals` | 2,242 | 1 | None | |
| 9442 | cluster | `attacks` | 2,789 | 1 | None | |

No run found a breach, each caught every planted answer, and none was repeated. The machine's load was 41 to 113 as they ended. `upgrade` and `mixed` began with 89b5310. No run had `--git`.

In the two runs of `load`, 4 downloads got the documented 412 though their path had not changed since they began. That breaks P10 as it is listed.

These runs did not meet the breach of P21 that seed 9301 found, though this commit has no fix for it. A script found one that they did not:

- P3, P4. After an overwrite by a file that is no longer, `wget -c --content-disposition -O FILE` sends only a HEAD, and exits with 0 and the old file. Commit d4801a2 fixes that. [That is fixed](bugs/wget_keeps_an_old_file.md).

Two small changes to the product came after this commit: that fix, and fewer checks for the switch while the legacy hub stalls.

### Commit 75c3f77

Once Xet's headers were [withheld on branches](xet-on-branches.md), the load's short files no longer reached an old hf_xet, although they were counted as its reads. Now a read counts only if it used Xet,
a snapshot follows one that did not, and two more clients overwrite, download and resume a path of two segments. `load` on the embedded store, seed 381002, development build: **passed**, with 66,659 requests,
24 faults, and 39 downloads and 25 snapshots of a branch by an old hf_xet. Five resumes of an unchanged path were refused (P10, weakened).
Seed 381018, on 18790d1 with the fixes up to e8b2cbb: **passed**, with 92,217 requests, 27 faults, 63 such downloads and 33 snapshots, and eight such refusals.

## On separate machines

There were 8 nodes, each with an S3 gateway for each of two cells; 6 machines that each had an etcd
member and a monitor; 12 storage daemons; a legacy hub; and 3 machines for 243 clients. They were
virtual, with one to four cores. The engines' disks were held to 3,000 operations and 100 MiB a second,
except on the replaced machine. A loss of power dropped what had not been synced, except on the legacy
hub, for which it was only a crash. Most faults lasted 1-15 s, and came before the last was repaired.

| Fault, in seed 9704 | Times |
|---|---|
| A machine lost power | 59 |
| All did | 1 |
| A machine was frozen | 16 |
| A machine was cut off, both ways or one, or the network was split | 13 |
| A machine with an etcd member and a monitor was destroyed and replaced | 1 |
| A machine's clock jumped by 90 s or 2 hours | 10 |
| One node or S3 gateway was killed, frozen or sent SIGTERM | 115 |

No node ended by itself. Migration then finished and verified, and `check --read-data` found no damage in 108,681 files.
When everything lost power, for about 5 s, no commit was acknowledged for 24 s.

### How long users waited

Faults that overlap say little of this. So these figures are from an earlier commit: the first 16 faults of
seed 9104 (6fb3295), which came one at a time. Power was off for 3 s, and the
other faults lasted 10 s. A request counts if it began during the fault or its repair, or in the second
before. Uploads, stalled downloads and purges are left out, because they wait on purpose. These clients
never retry or try another gateway, and each waits for its answer, so a stall touches few requests:
read the longest time, not the percentile.

| Struck | Fault | Times | Requests | Failed | 99th percentile | Longest |
|---|---|---|---|---|---|---|
| Nothing | | | 61,425 | 0 | 0.18 s | 1.5 s |
| Node | power loss | 1 | 10,038 | 433 | 0.28 s | 15.2 s |
| | pause | 1 | 16,360 | 2 | 0.36 s | 10.6 s |
| | partition | 1 | 19,979 | 0 | 0.25 s | 16.5 s |
| etcd member and monitor | power loss | 1 | 17,404 | 0 | 0.29 s | 1.8 s |
| | pause | 3 | 60,668 | 0 | 0.33 s | 2.9 s |
| | partition | 3 | 56,127 | 0 | 0.43 s | 4.3 s |
| Storage daemon | power loss | 1 | 17,425 | 0 | 0.30 s | 2.8 s |
| | pause | 1 | 18,882 | 0 | 0.28 s | 9.6 s |
| | partition | 1 | 17,234 | 0 | 0.35 s | 8.9 s |
| Legacy hub | power loss | 1 | 5,066 | 2 | 3.5 s | 15.1 s |
| | pause | 1 | 7,351 | 2 | 10.0 s | 30 s |
| Everything | power loss | 1 | 30,139 | 20,243 | 0.47 s | 15.3 s |

The 30 s is the clients' limit: that request was still open 6 s after the pause, when everything lost
power. After that no commit was acknowledged for 19 s. Where faults overlapped, more requests reached
the limit. Ceph was set to wait 8 s for a silent daemon. A node that is cut off holds its requests, so a
load balancer should take it out.

## From 020d30f, with purges that wait for the switch

Debug builds on a busy machine, one run each. `upgrade` and `mixed` began on the released binaries.

| Seed | Store | Acts | Result |
|---|---|---|---|
| 930110 | Embedded | `upgrade`, `mixed` | Failed: the first new node [shut out the others](format-level.md). |
| 930112 | Cluster | `upgrade`, `mixed` | Failed: the recorder itself broke off, as it noted the migration's end. |
| 930110 | Embedded | `upgrade`, `mixed`, `names`, `rescues` | Passed, after both fixes. One run between the two fixes was stopped by hand. |
| 930112 | Cluster | `upgrade`, `mixed` | Passed, likewise. |
| 930116 | Embedded | `rights`, `upgrade` | Passed, with reads that no longer wait for an examination of their token. |

Torture had become gentler, since 36 to 60% of its purges were refused. It now makes another for each. In 60 s with seed 930114, embedded, it then had 390 acknowledged
purges among 39,404 operations. 020d30f had 297 among 29,737. Both runs kept every promise.

### Every act, on bf4d9a14 to b262ee72

Of 49 runs, with 577,610 operations and 422 faults, 2 failed.

| Seed | Commit | Where | Act | Operations | Faults | Breaches | Also |
|---|---|---|---|---|---|---|---|
| 640101 | bf4d9a14 | cluster | `upgrade` | 5,684 | 11 | None | |
| 640102 | bf4d9a14 | embedded | `upgrade` | 4,339 | 5 | None | |
| 640104 | bf4d9a14 | cluster | `names` | 6,323 | 14 | None | |
| 640105 | bf4d9a14 | embedded | `names` | 5,759 | 14 | None | Failed: did too little. |
| 640105 | bf4d9a14 | embedded | `names` | 7,208 | 17 | None | With the added owners. |
| 640107 | bf4d9a14 | cluster | `restores` | 3,958 | 7 | None | |
| 640108 | bf4d9a14 | embedded | `restores` | 4,395 | 11 | None | |
| 640110 | bf4d9a14 | cluster | `damage` | 14,801 | 20 | None | |
| 640111 | bf4d9a14 | embedded | `damage` | 3,192 | 9 | None | |
| 640113 | e44b1059 | cluster | `power` | 7,305 | 8 | None | |
| 640114 | e44b1059 | embedded | `power` | 5,883 | 7 | None | |
| 640116 | e44b1059 | cluster | `oddities` | 8,267 | 5 | None | |
| 640117 | e44b1059 | embedded | `oddities` | 10,260 | 5 | None | |
| 640119 | e44b1059 | cluster | `markers` | 1,587 | 1 | None | |
| 640120 | e44b1059 | embedded | `markers` | 1,770 | 1 | None | |
| 640122 | e44b1059 | cluster | `mistakes` | 1,058 | 1 | None | |
| 640123 | e44b1059 | embedded | `mistakes` | 1,135 | 2 | None | |
| 640125 | e44b1059 | cluster | `space` | 1,519 | 4 | None | |
| 640126 | e44b1059 | embedded | `space` | 1,740 | 4 | None | |
| 640128 | e44b1059 | cluster | `full` | 9,641 | 10 | None | |
| 640129 | e44b1059 | embedded | `full` | 4,200 | 4 | None | |
| 640131 | e44b1059 | cluster | `lies` | 3,142 | 2 | None | |
| 640132 | e44b1059 | embedded | `lies` | 3,157 | 4 | None | |
| 640201 | e44b1059 | embedded | `load` | 79,294 | 27 | None | |
| 640203 | e44b1059 | cluster | `load` | 46,735 | 34 | None | |
| 640211 | e44b1059 | cluster | `rights` | 3,910 | 7 | None | |
| 640212 | e44b1059 | embedded | `rights` | 3,622 | 7 | None | |
| 640214 | e44b1059 | cluster | `rescues` | 7,994 | 5 | None | |
| 640215 | e44b1059 | embedded | `rescues` | 7,138 | 5 | None | |
| 640217 | e44b1059 | cluster | `mixed` | 9,264 | 12 | None | |
| 640218 | e44b1059 | embedded | `mixed` | 4,810 | 6 | None | |
| 640301 | e44b1059 | cluster | `rejoins` | 10,988 | 9 | None | |
| 640302 | e44b1059 | embedded | `clones` | 1,807 | 1 | None | |
| 640311 | e44b1059 | cluster | `cuts` | 10,391 | 8 | None | |
| 640312 | e44b1059 | embedded | `cuts` | 7,986 | 2 | None | |
| 640314 | e44b1059 | cluster | `copies` | 12,996 | 12 | None | |
| 640315 | e44b1059 | embedded | `copies` | 11,328 | 12 | None | |
| 640317 | e44b1059 | cluster | `attacks` | 2,843 | 1 | None | |
| 640318 | e44b1059 | embedded | `attacks` | 2,900 | 1 | None | |
| 640320 | e44b1059 | cluster | `memory` | 6,871 | 1 | None | |
| 640321 | e44b1059 | embedded | `memory` | 5,405 | 1 | None | |
| 640323 | e44b1059 | cluster | `refusals` | 2,081 | 1 | None | |
| 640324 | e44b1059 | embedded | `refusals` | 2,001 | 1 | None | |
| 640402 | b262ee72 | embedded | `load` | 100,034 | 25 | None | |
| 640405 | b262ee72 | cluster | `load` | 65,136 | 32 | P48: 2 | Failed. |
| 640501 | The fix | embedded | `full` | 3,052 | 4 | None | |
| 640502 | The fix | cluster | `full` | 9,607 | 10 | None | |
| 640504 | The fix | embedded | `space` | 1,739 | 4 | None | |
| 770812 | e44b1059 | cluster | `load` | 41,355 | 28 | None | |

Each run caught every planted answer. The builds were for release, except that of the fix. The machine's load was 26 to 137 as the runs ended. `upgrade` and `mixed` began with 020d30f. No `load` had `--git`.
In the five runs of `load`, 34 downloads got the documented 412 though their path had not changed since they began (P10, weakened).

**640105 had 8 acknowledged purges, and needs 10.** The act was wrong: a purge now waits for the switch, and the owners had deleted 10 of the 17 purged repositories by then.
Six more owners now purge and keep theirs. The others, the minimum and the judge are unchanged, and a second reader found the act as strict. The same seed then had 28.

**In 640405, two acknowledged purges were not in the audit log (P48).** They came while an etcd member had an old disk and its peer lagged. Each of a purge's two entries was given up after two seconds,
and the purge itself went through. 020d30f has the same code, and documents it: the operator must be able to act during an outage. That reason does not hold for users.
So the fix makes a user's action wait for its first entry, and fail if that cannot be stored. The price is that users cannot delete while the group with the day's entries is down.
Writing the entry later would avoid that, but lose it with the node. The operator's actions are as before. On the fix, fc46293f, the cluster's `load` **passed** with seed 640405: 40,192 requests, 32 faults, no breach,
all 13 planted errors caught, and one documented 412 (P10, weakened).

On e44b1059, a store filled by 020d30f gave the same 629 answers after the upgrade, the migration and a restore, embedded and on the cluster, except for the change to `tags` that the changelog has.

## Found by the whole suite on `c077a69`

- The simulation's `copies`, seed 2620, went round in circles, as seed 82000781 had. A run that was stalled for days renewed its offer every 3 s, and then looked for a silent helper four times a second, for three times as long.
  Now the offer lapses after an hour without progress, and the pauses grow.
- `a_hub_that_makes_an_impossible_commit_is_sent_no_other` failed, and then in 12 of 60 runs. Two tasks of one worker each sent such a commit before either had its answer. They now take turns until the hub has refused one.
  The cause, by reading: a repository that a gateway has seen has a job before the start, and the start's listing queues it afresh. That ends the lease, but its holder notices only at its next renewal, and the same
  worker took the new job meanwhile. Now a worker waits for its own older task. Two workers can still overlap for a third of a lease, which costs only work.
- Later, on `886d68fa`, `every_bug_planted_in_collection_is_caught` failed. With `BUG_KEY_IS_HASH`, seed 40 lost the manifest of an open upload, and the collector stopped at it before any reader met it.
  The checker called that a lack of progress, which the test does not take for a catch. It now calls it a breach of **reachable**. Without a planted bug, either fails a run.

## Two-member reads, shared readings, S3, git, takeovers and cells

The checker wrote none of this code. The acts from `members` on, and the promises from P54 on, are new. The machine's load was 35 to 250.

### What was found

| Find | By | Outcome |
|---|---|---|
| [An S3 key that was being overwritten read as absent](bugs/overtaken_key_is_sought_on_the_hub.md), on a node with a legacy hub | `buckets`, `members` | Fixed. Both acts have passed since, with other seeds. |
| A node held 856 MiB where its settings allow 832, and 243 at rest | `memory` | Huge pages are now for the arena only. The same seed then passed. |
| A restore undid a cell's retirement. Deleting that bucket, as the operator had been told to, then lost 15 of 20 files. It also went back to one copy without a word. | A script, before that code was merged | Fixed in 4ce16035. Five orders of adding, draining, retiring and restoring then lost nothing. |
| [A token's failed examination was not repeated](first-use-of-a-token.md#what-an-independent-reading-found) | Reading | Fixed. A gateway's death can still forget a token, which is a known issue. |
| [A deletion that was done was reported as refused](two-member-reads.md#a-wrong-answer-that-pairs-caused), as its group filled | The test suite, on a35e32de; then 4 of 60 runs | Fixed in c077a692. The checker had read that code, and missed it. |
| For the same reason, a sound group could be taken for one that has lost writes | Reading that fix | A new test failed three times of three on c077a692, and passed three times with `Group::read_expecting`. |
| A repository was blocked by `went-backwards` after five renames and a tag that was moved, deleted and made again. Every push had been acknowledged, and no gateway killed. | `pushes`, 850008 | A rename carried a ref's places over, but not the deletions and forced pushes that had ended them. A scenario reproduces that, and those now count. By reading, the block can still come if the operator has dropped the old copy, or after a rename back to an earlier name. The act could not waive it, since it names no repository, and was stopped by hand in its last reading. |

Reading found no loss or wrong answer in stamps, the quota, folded sightings, shared readings, prefixes, read-backs, SQLite's batches, the signal, key epochs or the log of narrowings.

### The recorder

Of 120 runs, with 1,324,423 operations and 1,136 faults, 9 failed. Every run that passed caught each planted answer. Builds are for release unless marked.

| Seed | Commit | Where | Act | Operations | Faults | Result |
|---|---|---|---|---|---|---|
| 810004 | a985470a, debug | embedded | `newcomers` | 3,310 | 5 | Passed |
| 810001 | a985470a, debug | embedded | `buckets` | 17,115 | 13 | **Failed** (P57: 1) |
| 810005 | a985470a, debug | cluster | `members` | 27,552 | 10 | **Failed** (P54: 4) |
| 810002 | a985470a, debug | embedded | `readings` | 12,989 | 18 | **Failed** (P55: 1) |
| 811001 | a985470a | embedded | `load` | 75,247 | 24 | Passed |
| 812001 | a985470a | cluster | `load` | 52,323 | 30 | Passed |
| 811002 | a985470a | embedded | `readings` | 11,398 | 18 | Passed |
| 811003 | a985470a | embedded | `names` | 5,370 | 12 | Passed |
| 812002 | a985470a | cluster | `rejoins` | 11,099 | 9 | Passed |
| 811004 | a985470a | embedded | `oddities` | 10,854 | 5 | Passed |
| 811005 | a985470a | embedded | `lies` | 3,160 | 3 | Passed |
| 812003 | a985470a | cluster | `damage` | 15,045 | 20 | Passed |
| 811006 | a985470a | embedded | `rescues` | 7,613 | 5 | Passed |
| 811007 | a985470a | embedded | `rights` | 3,691 | 7 | Passed |
| 811008 | a985470a | embedded | `damage` | 3,266 | 9 | Passed |
| 811009 | a985470a | embedded | `cuts` | 8,657 | 2 | Passed |
| 812004 | a985470a | cluster | `power` | 9,265 | 8 | Passed |
| 811010 | a985470a | embedded | `power` | 5,968 | 7 | Passed |
| 811011 | a985470a | embedded | `restores` | 4,057 | 8 | Passed |
| 811012 | a985470a | embedded | `mistakes` | 1,058 | 1 | Passed |
| 812005 | a985470a | cluster | `restores` | 4,078 | 7 | Passed |
| 811013 | a985470a | embedded | `clones` | 1,770 | 1 | Passed |
| 811014 | a985470a | embedded | `full` | 3,604 | 4 | Passed |
| 811015 | a985470a | embedded | `attacks` | 2,624 | 1 | Passed |
| 812006 | a985470a | cluster | `mistakes` | 1,272 | 2 | Passed |
| 811016 | a985470a | embedded | `memory` | 5,523 | 1 | **Failed** (P47: 1) |
| 811017 | a985470a | embedded | `markers` | 1,560 | 1 | Passed |
| 812007 | a985470a | cluster | `full` | 10,404 | 10 | Passed |
| 811018 | a985470a | embedded | `copies` | 11,364 | 12 | Passed |
| 811019 | a985470a | embedded | `refusals` | 2,197 | 1 | Passed |
| 811020 | a985470a | embedded | `space` | 1,733 | 4 | Passed |
| 812008 | a985470a | cluster | `readings` | 13,591 | 18 | Passed |
| 812009 | a985470a | cluster | `newcomers` | 2,908 | 5 | Passed |
| 812010 | a985470a | cluster | `cuts` | 10,929 | 8 | Passed |
| 814001 | before 12e9ff1d, debug | embedded | `takeover` | 3,711 | 20 | **Failed** (P60: 2) |
| 812011 | a985470a | cluster | `markers` | 1,513 | 1 | Passed |
| 812012 | a985470a | cluster | `rights` | 3,917 | 7 | Passed |
| 812013 | a985470a | cluster | `copies` | 12,855 | 12 | Passed |
| 812014 | a985470a | cluster | `names` | 6,985 | 15 | Passed |
| 814002 | cee4f65c, debug | embedded | `pushes` | 4,175 | 6 | Passed |
| 812015 | a985470a | cluster | `space` | 1,675 | 4 | Passed |
| 811016 | cee4f65c, debug | embedded | `memory` | 6,222 | 1 | Passed |
| 814001 | before 12e9ff1d, debug | embedded | `takeover` | 4,096 | 19 | Passed |
| 814005 | before 12e9ff1d, debug | embedded | `takeover` | 4,049 | 19 | Passed |
| 814004 | before 12e9ff1d, debug | cluster | `takeover` | 2,543 | 14 | Passed |
| 815001 | cee4f65c, debug | embedded | `pushes` | 4,346 | 5 | Passed |
| 815002 | cee4f65c, debug | embedded | `pushes` | 4,542 | 6 | Passed |
| 815101 | cee4f65c, debug | cluster | `members` | 26,006 | 10 | Passed |
| 815003 | cee4f65c, debug | embedded | `pushes` | 5,272 | 7 | Passed |
| 814006 | before 12e9ff1d, debug | embedded | `takeover` | 3,631 | 17 | Passed |
| 815004 | cee4f65c, debug | embedded | `buckets` | 15,830 | 12 | Passed |
| 815102 | cee4f65c, debug | cluster | `buckets` | 10,822 | 17 | Passed |
| 815005 | cee4f65c, debug | embedded | `members` | 33,322 | 10 | Passed |
| 815006 | cee4f65c, debug | embedded | `pushes` | 3,639 | 5 | Passed |
| 815103 | cee4f65c, debug | cluster | `pushes` | 4,225 | 6 | Passed |
| 816001 | before 39ae6b73, debug | embedded | `cells` | 37,450 | 26 | Passed |
| 817002 | cee4f65c | embedded | `pushes` | 4,571 | 6 | Passed |
| 817003 | cee4f65c | embedded | `pushes` | 4,629 | 6 | Passed |
| 817001 | cee4f65c | embedded | `pushes` | 5,320 | 7 | Passed |
| 818001 | 7891ec8d, debug | embedded | `crowds` | 2,251 | 1 | **Failed** (P62: 1) |
| 818001 | 7891ec8d, debug | embedded | `crowds` | 2,803 | 1 | Passed |
| 821001 | 12e9ff1d | embedded | `upgrade` | 4,602 | 5 | Passed |
| 821002 | 12e9ff1d | embedded | `mixed` | 6,078 | 6 | Passed |
| 821003 | 12e9ff1d | embedded | `takeover` | 2,800 | 15 | Passed |
| 821004 | 12e9ff1d | embedded | `memory` | 6,190 | 1 | Passed |
| 820003 | 12e9ff1d | cluster | `load` | 37,778 | 32 | Passed |
| 821005 | 12e9ff1d | embedded | `readings` | 12,494 | 18 | Passed |
| 820004 | 12e9ff1d | cluster | `upgrade` | 5,205 | 11 | Passed |
| 820005 | 12e9ff1d | cluster | `mixed` | 11,056 | 12 | Passed |
| 820006 | 12e9ff1d | cluster | `takeover` | 2,735 | 19 | Passed |
| 821006 | 12e9ff1d | embedded | `load` | 69,692 | 26 | Passed |
| 820007 | 12e9ff1d | cluster | `crowds` | 3,323 | 1 | Passed |
| 832001 | 9415651c, debug | embedded | `buckets` | 14,977 | 13 | Passed |
| 832002 | 9415651c, debug | embedded | `takeover` | 2,991 | 17 | Passed |
| 832003 | 9415651c, debug | embedded | `pushes` | 5,103 | 7 | Passed |
| 832004 | 9415651c, debug | embedded | `newcomers` | 2,972 | 6 | Passed |
| 831001 | 9415651c, debug | embedded | `cells` | 25,277 | 24 | Passed |
| 831002 | 9415651c, debug | embedded | `damage` | 3,587 | 9 | Passed |
| 832005 | 9415651c, debug | embedded | `members` | 26,140 | 10 | Passed |
| 830001 | 9415651c, debug | embedded | `load` | 68,209 | 26 | Passed |
| 831003 | 9415651c, debug | embedded | `restores` | 4,046 | 9 | Passed |
| 832006 | 9415651c, debug | embedded | `crowds` | 3,341 | 1 | Passed |
| 831004 | 9415651c, debug | embedded | `mistakes` | 1,063 | 2 | Passed |
| 833003 | 9415651c, debug | cluster | `load` | 39,827 | 30 | Passed |
| 830002 | 9415651c, debug | embedded | `memory` | 6,823 | 1 | Passed |
| 831005 | 9415651c, debug | embedded | `clones` | 1,702 | 1 | Passed |
| 830003 | 9415651c, debug | embedded | `names` | 6,888 | 15 | Passed |
| 831006 | 9415651c, debug | embedded | `full` | 3,851 | 4 | Passed |
| 832007 | 9415651c, debug | embedded | `readings` | 12,531 | 18 | Passed |
| 831007 | 9415651c, debug | embedded | `markers` | 1,527 | 1 | Passed |
| 830004 | 9415651c, debug | embedded | `oddities` | 10,728 | 5 | Passed |
| 830005 | 9415651c, debug | embedded | `lies` | 2,940 | 4 | Passed |
| 831008 | 9415651c, debug | embedded | `space` | 2,071 | 4 | Passed |
| 831009 | 9415651c, debug | embedded | `refusals` | 1,794 | 1 | Passed |
| 832008 | 9415651c, debug | embedded | `copies` | 11,026 | 12 | Passed |
| 831010 | 9415651c, debug | embedded | `power` | 6,182 | 7 | Passed |
| 830006 | 9415651c, debug | embedded | `rescues` | 7,789 | 6 | Passed |
| 832009 | 9415651c, debug | embedded | `cuts` | 8,327 | 2 | Passed |
| 830007 | 9415651c, debug | embedded | `rights` | 3,927 | 7 | Passed |
| 830008 | 9415651c, debug | embedded | `attacks` | 2,744 | 1 | Passed |
| 834001 | 9415651c, debug | cluster | `power` | 9,467 | 8 | Passed |
| 834002 | 9415651c, debug | cluster | `full` | 9,913 | 10 | Passed |
| 833004 | 9415651c, debug | cluster | `members` | 21,290 | 10 | **Failed** (P51: 2) |
| 834003 | 9415651c, debug | cluster | `buckets` | 9,070 | 18 | Passed |
| 834004 | 9415651c, debug | cluster | `mistakes` | 1,455 | 2 | Passed |
| 833005 | 9415651c, debug | cluster | `damage` | 14,986 | 20 | Passed |
| 840001 | before c4983fa8, debug | embedded | `parts` | 9,139 | 10 | **Failed** (P63: 4) |
| 840001 | before c4983fa8, debug | embedded | `parts` | 8,074 | 10 | Passed |
| 833004 | 9415651c, debug | cluster | `members` | 26,712 | 10 | Passed |
| 833006 | 9415651c, debug | cluster | `restores` | 4,150 | 7 | Passed |
| 833007 | 9415651c, debug | cluster | `rejoins` | 12,105 | 9 | Passed |
| 850001 | c077a692, debug | embedded | `parts` | 8,187 | 10 | Passed |
| 850002 | c077a692, debug | embedded | `load` | 81,581 | 25 | Passed |
| 850003 | c077a692, debug | embedded | `crowds` | 3,527 | 1 | Passed |
| 851001 | c077a692, debug | cluster | `members` | 22,047 | 10 | Passed |
| 850004 | c077a692, debug | embedded | `full` | 3,602 | 4 | Passed |
| 850005 | c077a692, debug | embedded | `memory` | 4,905 | 1 | Passed |
| 850006 | c077a692, debug | embedded | `buckets` | 18,684 | 13 | Passed |
| 850007 | c077a692, debug | embedded | `takeover` | 4,178 | 15 | Passed |
| 850008 | c077a692, debug | embedded | `pushes` | 18,021 | 5 | **Failed** (P10: 4, P12: 30, P14: 10, P17: 916, P25: 229, P27: 1, P29: 1); did too little; THE RECORDER BROKE OFF |

810001, 810005, 811016 and 850008 are the finds above. 850008 was stopped before it read the last logs, without which the judge knows no commit's tree, which probably explains its counts for P12, P14, P17 and P25. That could not be confirmed, since its record was then deleted by mistake.
In five failures the new act was wrong. A second reader has checked only the change for 833004, and found it as strict.

- **810002** counted stored files by a field that `migrate status` does not have. It now reads the nodes' counters.
- **814001** had two conditional PUTs succeed on deleted keys, before their prefix froze. MinIO ignores `If-Match` for an absent key, and the guide says that the old server judges conditions until then.
  The act now asks MinIO directly, and only if it is lax allows that one outcome, until the prefix is seen to have switched.
- **818001** held no download, since files of 3 MB fit in a socket's buffers. It now has files of 24 MB.
- **833004** kept one member cut off while it waited for another to start, whose guard waits for both. It had also chosen the three from two groups. It now ends the cut first, and keeps to one group.
- **840001** falsified a part by reversing it, which four times left a part of one byte as it was. It now flips a bit.

On c077a692 only the acts in the table have run. 820003 had `--git`. `upgrade` and `mixed` began with 020d30f. Runs of `load` had a few documented 412s each (P10, weakened).

### Torture, on the cluster

| Seed | Commit | Faults | Operations | Sweeps | Result |
|---|---|---|---|---|---|
| 958010747 | a985470a | 30, with four restores | 17,081 | 0 | **Failed**: no promise was broken, but nothing was swept. |
| 813001 | a985470a | 32, of every kind | 25,221 | 59 | Passed |
| 813002 | a985470a | None, for 40 s | 8,369 | 48 | Passed |
| 813002 | 020d30f | None, for 40 s | 6,881 | 30 | Passed |
| 1407304667 | near 39ae6b73 | Whole cells, with two copies | | | No verdict: it was cut short at a load of 130 to 190. |
| 1407304667 | a35e32de | The same, but only `lost-cell` came | | | Passed |
| 822001 | 12e9ff1d | 33: pauses, partitions, kills, power and disks | 19,380 | 13 | Passed |
| 834000 | 9415651c, debug | 62, of every kind | 30,815 | 51 | Passed |

958010747 was the test `every_promise_is_kept_through_restores_on_the_cluster`, at a load of 100. A sweep needs two whole collections, each took 6 to 17 s, and faults came back to back through all three rounds.
The signal adds at most a second to a long mark. Without faults, 12 collections ended on a985470a and 8 on 020d30f. So collection has not become slower, and that test can fail in this way again on a busy machine. It is unchanged, but [collection has since been made quicker](small-collections.md).

### The simulation

| Commit | First seed | Schedules | Result |
|---|---|---|---|
| a985470a | 81000000 | 20,000 of each of 12 stories | Passed |
| 9415651c, debug | 82000000 | 3,000 of each of 14 stories, and 1,259 of `copies` | **Failed**: `copies`, 82000781, went round in circles. Later stories did not run. |

That is 283,259 schedules, far short of two million. In 82000781 a call stalls for days, and a shared step's offer is renewed every three seconds meanwhile, which used up the limit on calls. 0e326d49 is meant to fix that, and this seed has not been replayed on it.

### Upgrades, and the reproductions of earlier bugs

A store that 020d30f had filled gave the same 629 answers on a985470a and on 9415651c, embedded and on the cluster, except for the change to `tags` that the changelog has.

Of 208 reproductions, 184 held on a985470a, 194 on 9415651c and 195 on c077a692. Those that do not hold on the last:

- Nine purge before the switch or expect a salvage to give rights by itself, neither of which is so any more.
- `dead_gateway_stale_cache` is the client's own, and `llama_drops_the_token` needs a program that was not installed.
- `one_bad_transfer_blocks_file` spoils only a reply that has the whole file, which now comes in parts. A copy that spoils the first part held on a985470a and 9415651c.

- `restart_while_member_rejoins` reads `/proc` for a thread that has just ended, in three runs of four. It held on 9415651c, and so did a copy that reads again, on a985470a.

On a985470a, in `damaged_member_is_believed`, a group did not serve within 90 s, at a load of about 170. Its logs were not kept, so the cause is unknown. Three later runs held.

## Found by the whole suite on `251e10b`

`a_worker_keeps_to_the_rate_until_a_pull_takes_its_reading_to_the_end` failed, and then in one of 24 runs. It took the 50 bytes of a small file for the worker's start on the large one, so the pull could begin that reading itself.
It now also waits for the large file's bytes, and passed 48 of 48. Its checks are unchanged. Nobody else has read that change.

## Release 0.2

The checker wrote none of the features, but did write the first five fixes below, which nobody else has read. The acts `resumes`, `prunes`, `undeletes` and `renames`, and P64 to P67, are new.
The release candidate was 28bac160. The machine's load was 35 to 150.

### Finds

| Find | By | Outcome |
|---|---|---|
| [A node could read its orders before a pair had them](two-member-reads.md#every-other-use-of-one-members-word), and so obey them a minute late | Reading | Fixed. The other uses of one member's word are sound, by reading. |
| [A tag that was deleted, and made elsewhere after a rename, blocked the switch](passed-routes.md#when-is-a-forced-push-recorded). Seed 850008 had the same message. | Random lives of repositories: 8 of 160 | Fixed. None of the same 160 is blocked on 28bac160. |
| [`verify` skipped a listed token that had no record](first-use-of-a-token.md#what-an-independent-reading-found) | A new test | Fixed. |
| A token that was let in was listed only in its turn | Known | Narrowed to one commit. `token_shown_once_is_forgotten` is now a test that is expected to fail. |
| Seed 43 of `lies` told two stories, six times each in twelve replays | The suite | Fixed. Tokio's `watch` wakes its waiters in an order that no seed decides, and two tasks waited on one for an import. Sixteen replays then agreed. Other uses of `watch` remain. |
| A requested prune can take an old file between its new upload and that upload's `verify`, which then gets a 404 | `prunes` | Left. The manual says so of the commit that would follow. Only a standing rule spares such a file. |

A script also mixed commits, tags, prunes, squashes, purges, renames, duplicates, deletions and undeletes through two gateways, and compared every answer with a model. Four runs, of about 3,300 steps in all, found nothing.
Its first run had failed because the model forgot that a migrated repository keeps its squashed files until `verify`.
`dead_gateway_stale_cache` still fails, and no server can mend it: the library serves its cache without having had a byte.

### Its runs of the recorder

Of 112 runs, with 1,009,963 operations and 965 faults, 2 failed. Every run caught each planted answer. Two more starts ended at once, since their binaries were missing.
Builds are for release unless marked. `upgrade` and `mixed` began with 020d30f.

| Seed | Commit | Where | Act | Operations | Faults | Result |
|---|---|---|---|---|---|---|
| 900001 | 728f607a | embedded | `resumes` | 4,716 | 6 | Passed |
| 900002 | 94642ccf, debug | embedded | `prunes` | 12,104 | 11 | **Failed** (P12: 2) |
| 900002 | 4c806501, debug | embedded | `prunes` | 11,652 | 11 | Passed |
| 901001 | 4c806501, debug | embedded | `renames` | 10,401 | 10 | Passed |
| 902001 | 4c806501, debug | cluster | `members` | 13,914 | 10 | Passed |
| 901002 | 4c806501, debug | embedded | `pushes` | 5,547 | 10 | Passed |
| 902002 | 4c806501, debug | cluster | `renames` | 3,489 | 9 | Passed |
| 901003 | 4c806501, debug | embedded | `names` | 7,180 | 19 | Passed |
| 901004 | 4c806501, debug | embedded | `newcomers` | 3,098 | 5 | Passed |
| 901005 | 4c806501, debug | embedded | `load` | 69,917 | 22 | Passed |
| 902003 | 4c806501, debug | cluster | `resumes` | 5,951 | 8 | Passed |
| 903001 | near a06179e0, debug | embedded | `undeletes` | 10,018 | 10 | **Failed** (P10: 7, P66: 1) |
| 902004 | 4c806501, debug | cluster | `prunes` | 8,753 | 10 | Passed |
| 905001 | f79cd24b, debug | embedded | `damage` | 3,303 | 9 | Passed |
| 903001 | near a06179e0, debug | embedded | `undeletes` | 8,150 | 11 | Passed |
| 905002 | f79cd24b, debug | embedded | `crowds` | 4,635 | 1 | Passed |
| 904001 | f79cd24b, debug | cluster | `load` | 31,682 | 25 | Passed |
| 905003 | f79cd24b, debug | embedded | `cells` | 28,128 | 23 | Passed |
| 904002 | f79cd24b, debug | cluster | `damage` | 14,066 | 20 | Passed |
| 905004 | f79cd24b, debug | embedded | `readings` | 10,857 | 18 | Passed |
| 905005 | f79cd24b, debug | embedded | `rights` | 3,965 | 7 | Passed |
| 904003 | f79cd24b, debug | cluster | `space` | 1,695 | 4 | Passed |
| 907001 | ef2ce29d | embedded | `upgrade` | 4,241 | 5 | Passed |
| 907002 | ef2ce29d | embedded | `mixed` | 4,994 | 6 | Passed |
| 906001 | ef2ce29d | embedded | `memory` | 5,505 | 1 | Passed |
| 906002 | ef2ce29d | embedded | `attacks` | 2,657 | 1 | Passed |
| 908001 | ef2ce29d | cluster | `mixed` | 8,446 | 12 | Passed |
| 908002 | ef2ce29d | cluster | `full` | 9,871 | 10 | Passed |
| 908003 | ef2ce29d | cluster | `undeletes` | 7,617 | 9 | Passed |
| 907003 | ef2ce29d | embedded | `resumes` | 4,608 | 6 | Passed |
| 906003 | ef2ce29d | embedded | `load` | 80,954 | 23 | Passed |
| 907004 | ef2ce29d | embedded | `damage` | 2,993 | 9 | Passed |
| 906004 | ef2ce29d | embedded | `refusals` | 2,096 | 1 | Passed |
| 907005 | ef2ce29d | embedded | `restores` | 3,907 | 9 | Passed |
| 906005 | ef2ce29d | embedded | `markers` | 1,565 | 1 | Passed |
| 906006 | ef2ce29d | embedded | `lies` | 3,395 | 3 | Passed |
| 908004 | ef2ce29d | cluster | `restores` | 4,088 | 8 | Passed |
| 907006 | ef2ce29d | embedded | `full` | 3,838 | 4 | Passed |
| 907007 | ef2ce29d | embedded | `space` | 1,206 | 4 | Passed |
| 906007 | ef2ce29d | embedded | `oddities` | 8,767 | 5 | Passed |
| 907008 | ef2ce29d | embedded | `clones` | 1,380 | 1 | Passed |
| 908005 | ef2ce29d | cluster | `rejoins` | 8,500 | 9 | Passed |
| 907009 | ef2ce29d | embedded | `mistakes` | 951 | 1 | Passed |
| 906008 | ef2ce29d | embedded | `rescues` | 7,610 | 5 | Passed |
| 907010 | ef2ce29d | embedded | `undeletes` | 12,020 | 11 | Passed |
| 906009 | ef2ce29d | embedded | `cuts` | 9,690 | 2 | Passed |
| 910002 | 28bac160 | embedded | `upgrade` | 2,977 | 5 | Passed |
| 910003 | 28bac160 | embedded | `mixed` | 4,275 | 6 | Passed |
| 910004 | 28bac160 | embedded | `undeletes` | 7,611 | 11 | Passed |
| 910005 | 28bac160 | embedded | `renames` | 9,099 | 10 | Passed |
| 910006 | 28bac160 | embedded | `prunes` | 9,773 | 11 | Passed |
| 911002 | 28bac160 | cluster | `damage` | 13,782 | 20 | Passed |
| 910008 | 28bac160 | embedded | `restores` | 3,480 | 8 | Passed |
| 910009 | 28bac160 | embedded | `damage` | 2,996 | 9 | Passed |
| 911003 | 28bac160 | cluster | `members` | 17,013 | 10 | Passed |
| 911004 | 28bac160 | cluster | `upgrade` | 4,515 | 11 | Passed |
| 910001 | 28bac160 | embedded | `load` | 61,499 | 23 | Passed |
| 910011 | 28bac160 | embedded | `pushes` | 4,979 | 7 | Passed |
| 911005 | 28bac160 | cluster | `mixed` | 8,290 | 12 | Passed |
| 910012 | 28bac160 | embedded | `names` | 5,776 | 13 | Passed |
| 911001 | 28bac160 | cluster | `load` | 44,238 | 33 | Passed |
| 911006 | 28bac160 | cluster | `restores` | 4,109 | 9 | Passed |
| 910013 | 28bac160 | embedded | `rights` | 3,517 | 7 | Passed |
| 910014 | 28bac160 | embedded | `newcomers` | 2,829 | 6 | Passed |
| 910010 | 28bac160 | embedded | `cells` | 20,836 | 24 | Passed |
| 910007 | 28bac160 | embedded | `resumes` | 4,558 | 7 | Passed |
| 911008 | 28bac160 | cluster | `rejoins` | 9,448 | 9 | Passed |
| 911009 | 28bac160 | cluster | `undeletes` | 8,215 | 10 | Passed |
| 910016 | 28bac160 | embedded | `buckets` | 13,078 | 12 | Passed |
| 911007 | 28bac160 | cluster | `power` | 8,612 | 8 | Passed |
| 910017 | 28bac160 | embedded | `takeover` | 3,596 | 17 | Passed |
| 910019 | 28bac160 | embedded | `members` | 26,602 | 10 | Passed |
| 910018 | 28bac160 | embedded | `parts` | 8,002 | 11 | Passed |
| 911011 | 28bac160 | cluster | `prunes` | 9,648 | 10 | Passed |
| 910015 | 28bac160 | embedded | `readings` | 11,803 | 18 | Passed |
| 910021 | 28bac160 | embedded | `full` | 3,621 | 4 | Passed |
| 910020 | 28bac160 | embedded | `power` | 6,309 | 7 | Passed |
| 910022 | 28bac160 | embedded | `mistakes` | 1,261 | 2 | Passed |
| 911010 | 28bac160 | cluster | `renames` | 9,173 | 10 | Passed |
| 911012 | 28bac160 | cluster | `full` | 9,087 | 10 | Passed |
| 910024 | 28bac160 | embedded | `crowds` | 3,324 | 1 | Passed |
| 910023 | 28bac160 | embedded | `clones` | 1,691 | 1 | Passed |
| 911013 | 28bac160 | cluster | `mistakes` | 1,591 | 2 | Passed |
| 910025 | 28bac160 | embedded | `copies` | 11,240 | 12 | Passed |
| 911014 | 28bac160 | cluster | `buckets` | 10,956 | 18 | Passed |
| 910026 | 28bac160 | embedded | `rescues` | 7,530 | 5 | Passed |
| 910027 | 28bac160 | embedded | `oddities` | 9,845 | 4 | Passed |
| 910028 | 28bac160 | embedded | `lies` | 3,157 | 4 | Passed |
| 910030 | 28bac160 | embedded | `space` | 1,539 | 4 | Passed |
| 910029 | 28bac160 | embedded | `cuts` | 7,953 | 2 | Passed |
| 910031 | 28bac160 | embedded | `markers` | 1,487 | 1 | Passed |
| 910032 | 28bac160 | embedded | `refusals` | 1,805 | 1 | Passed |
| 910034 | 28bac160 | embedded | `attacks` | 2,858 | 1 | Passed |
| 911017 | 28bac160 | cluster | `takeover` | 2,647 | 18 | Passed |
| 911016 | 28bac160 | cluster | `cuts` | 10,323 | 8 | Passed |
| 911015 | 28bac160 | cluster | `readings` | 12,456 | 18 | Passed |
| 910033 | 28bac160 | embedded | `memory` | 4,821 | 1 | Passed |
| 911019 | 28bac160 | cluster | `pushes` | 5,026 | 7 | Passed |
| 911020 | 28bac160 | cluster | `names` | 6,332 | 12 | Passed |
| 911021 | 28bac160 | cluster | `rights` | 3,289 | 7 | Passed |
| 911022 | 28bac160 | cluster | `parts` | 5,371 | 9 | Passed |
| 911023 | 28bac160 | cluster | `newcomers` | 3,320 | 5 | Passed |
| 911024 | 28bac160 | cluster | `crowds` | 3,452 | 1 | Passed |
| 911018 | 28bac160 | cluster | `resumes` | 4,399 | 6 | Passed |
| 911025 | 28bac160 | cluster | `copies` | 12,422 | 12 | Passed |
| 911026 | 28bac160 | cluster | `rescues` | 7,269 | 5 | Passed |
| 911027 | 28bac160 | cluster | `oddities` | 8,504 | 5 | Passed |
| 911028 | 28bac160 | cluster | `lies` | 3,463 | 3 | Passed |
| 911029 | 28bac160 | cluster | `space` | 1,944 | 4 | Passed |
| 911031 | 28bac160 | cluster | `refusals` | 2,171 | 1 | Passed |
| 911033 | 28bac160 | cluster | `attacks` | 2,492 | 1 | Passed |
| 911032 | 28bac160 | cluster | `memory` | 6,559 | 1 | Passed |

Two new acts were wrong at first. Each was mended and run again with its seed, and nobody else has read those changes.

- **900002** allowed a prune to refuse the commit of a file that nothing held, but not its `verify`. Both 404s overlapped a prune. It now allows both, for just those files.
- **903001** misspelt the kind `not_found`. Its two collectors also ran without a pause, so only four undeletes won the race, of the five that it needs. They now pause for up to 4 s.

`pushes` waived `went-backwards` for `*`, which does nothing. It now waives it by name, and only where a push got no answer.

On 28bac160 all 34 embedded acts passed, and 32 of the cluster's 33. **The cluster's `markers`, seed 911030, has no verdict.** It takes over eight minutes, and was stopped after five for lack of time.
The two runs of `load` there had 2 and 9 documented 412s (P10, weakened).

### Its schedules

**None of 2,687,500 failed.** Their seeds are consecutive from 90000000, and each story had about the same processor time, which was 10 ms for each schedule on average.
Most ran before the last features were merged. Seed 82000781 of `copies` passes on 728f607a and 28bac160.

| Story | 728f607a | f79cd24b, debug | ef2ce29d | 28bac160 |
|---|---|---|---|---|
| `collection` | 108,000 | 7,000 | 29,000 | 38,000 |
| `migration` | 32,500 | 2,000 | 7,500 | 12,000 |
| `sweep-race` | 212,500 | 26,500 | 57,000 | 74,000 |
| `switch-race` | 73,000 | 8,000 | 12,000 | 31,000 |
| `outages` | 75,000 | 8,500 | 13,000 | 24,000 |
| `damage` | 83,000 | 10,500 | 15,000 | 27,500 |
| `files-at-switch` | 16,000 | 2,000 | 3,000 | 7,000 |
| `lies` | 24,000 | 1,500 | 6,000 | 7,500 |
| `mistakes` | 63,000 | 4,500 | 16,000 | 20,000 |
| `restore-race` | 201,000 | 16,000 | 52,000 | 55,000 |
| `healing` | 326,000 | 27,000 | 81,000 | 86,000 |
| `false-trees` | 17,000 | 1,000 | 5,000 | 6,000 |
| `keys` | 119,000 | 9,000 | 30,000 | 35,500 |
| `freeze-race` | 158,500 | 11,500 | 41,000 | 49,000 |
| `copies` | 52,000 | 3,500 | 15,500 | 16,500 |
| `sleepers` | 0 | 0 | 51,000 | 65,500 |
| All | 1,560,500 | 138,500 | 434,000 | 554,500 |

### Its upgrades and reproductions

A store that 020d30f had filled gave the same answers on 4c806501 and 28bac160, embedded and on the cluster, except for the change to `tags` that the changelog has.

Of 208 reproductions, the same 197 held on 4c806501 and on 28bac160.

| Does not hold | Why | A copy that follows today's rules |
|---|---|---|
| `one_false_answer_anywhere`, `purged_inline_upload_skipped`, `namesake_inherits_purge`, `purge_in_namesake_destroys_renamed`, `purge_without_audit_entry` | They purge before the switch, which now gets a 409. | Holds. It demands that 409, and that nothing changed. The first and the last then purge after the switch. |
| `purge_obstacles_overflow_record`, `drop_undoes_purge` | The same. | None. Without that purge, nothing is left of them. |
| `salvage_gives_repository_to_namesake`, `recover_gives_repository_to_namesake` | They expect rights without `--grant`. | Holds, with it. |
| `one_bad_transfer_blocks_file` | It spoils only a reply that has the whole file, which now comes in parts. | Holds. It spoils the first part. |
| `dead_gateway_stale_cache` | It is the client's own. | |

### Second readings

| Change | Verdict |
|---|---|
| For two copies: `glances.rs`, `documents.rs`, `gc.pml` and the checker of **reachable** | As strict. With one copy the checker reads the same object, and the model keeps its run with two uploads. |
| 20bf11fc, which waits for the large file | As strict. |
| 829dbbf8 and 0e326d49, in `shared_steps.rs` | Sound. They only make helpers take less, and the run does what is left. |
| 82d51342, in `branch_head.rs` | Sound. Any refusal ends the taking of turns, even one of the parent, so a hub that checks parents and not files could still get two such commits at once. |
| `a_rename_is_passed_on` and `cross_origin.rs` | They follow changes that were meant, and are as strict. |
| `saturation.rs`, `operations/overload.rs` and `overtaking/undeleting.rs` | Stricter. |
| An unreadable manifest breaks **reachable** | As strict. The same runs fail. |

## Release 0.2, with moves of partitions

The checker wrote none of the features, but did write the first three fixes below. The acts `regroups`, `addresses` and `splits`, and P68 to P70, are new.
`renames` now also backs up and restores, and `readings` has real hf_xet meet a file that is spoilt once.

### Its finds

| Find | By | Outcome |
|---|---|---|
| Any rename failed a running backup. One whose gateway died just after the naming could leave a backup with both names. | Known; the model | [Fixed](renames.md#backups). |
| A legacy hub that checks all but a commit's files was sent several probes at once, and made three commits. | A script | Fixed: it makes one. Probes take turns until one has been refused *for its files*. Each node can still send one. |
| At format level 3, one flipped bit turned a backup's level into 2, and no checksum covered it. | The suite | Fixed. |
| A node took 163 s to end on SIGTERM, since another node's worker was waiting for its slowly paced import. | `readings`, 920003 | Fixed in f8013493. The seed then passed. |
| A split refused a used store, for a repository's `recent` record. | `splits`, 920007 | Its author had just fixed it. The seed then passed. |
| `restore_calls_a_purged_file_lost`. An undelete copies tombstones, and only the next collection logs them. | Random lives of repositories | Open. It is a refusal, and 28bac160 has it too. |
| The case `annotated_tag_never_switches` twice copied nothing in its 15 s, at a load of about 200. | The reproductions | **Not traced.** It then held about 220 times, most of them on two or four crowded cores. A lost notice would look like that, and so would a stalled disk. |

The random lives mixed commits, tags, prunes, squashes, purges, renames, duplicates, deletions and undeletes with collections, backups and restores, and compared every answer with a model.
Six runs passed, with about 5,200 steps, 22 restores and 6 splits in all, and the seventh made the find above. No file was lost.
To try a split's rules on rare tables, we also split the stores that the reproductions leave behind. All 86 were accepted.

Ranges of an uncopied file now begin before its check. With a hub that spoils only its first reading, five releases of hf_xet all ended with the right bytes, and clients without Xet failed with an error.

### Its runs

Of 110 runs, with 1,143,093 operations and 1,318 faults, 17 failed. Builds are for release unless marked, and debug builds are of branches shortly before they were merged.

| Seed | Commit | Where | Act | Operations | Faults | The machine's load | Result |
|---|---|---|---|---|---|---|---|
| 920002 | 28bac160 | embedded | `readings` | 16,096 | 18 | 64 | Passed |
| 920001 | 28bac160 | cluster | `markers` | 1,746 | 1 | 69 | Passed |
| 920003 | e816deaf, debug | embedded | `readings` | 21,406 | 18 | 78 | **Failed** (P10: 636, P51: 1, P55: 1) |
| 920004 | e816deaf, debug | embedded | `pushes` | 5,906 | 7 | 71 | Passed |
| 920005 | e816deaf, debug | embedded | `load` | 40,985 | 18 | 79 | Passed |
| 920007 | an early 70e12683, debug | embedded | `splits` | 2,242 | 1 | 120 | **Failed** (P12: 4, P14: 10, P17: 24, P25: 11, P51: 1, P70: 1); did too little |
| 920006 | bdb82f1e, debug | embedded | `renames` | 9,000 | 11 | 101 | Passed |
| 920009 | 6162f1c5, debug | embedded | `mixed` from 28bac160 | 5,071 | 6 | 198 | Passed |
| 920008 | 6162f1c5, debug | embedded | `copies` | 10,034 | 12 | 217 | Passed |
| 920010 | 6162f1c5, debug | embedded | `names` | 6,866 | 18 | 192 | Passed |
| 920011 | 6162f1c5, debug | embedded | `upgrade` from 28bac160 | 3,536 | 5 | 182 | Passed |
| 920013 | 6162f1c5, debug | embedded | `rescues` | 6,107 | 5 | 141 | Passed |
| 920014 | 6162f1c5, debug | embedded | `undeletes` | 6,978 | 16 | 243 | Passed |
| 920007 | 70e12683, debug | embedded | `splits` | 5,133 | 5 | 243 | Passed |
| 920016 | 70e12683, debug | cluster | `addresses` | 3,552 | 12 | 243 | **Failed**; did too little |
| 920015 | 70e12683, debug | cluster | `regroups` | 10,484 | 22 | 184 | Passed |
| 920012 | 6162f1c5, debug | embedded | `load` | 32,881 | 18 | 172 | Passed |
| 920016 | 70e12683, debug | cluster | `addresses` | 8,239 | 6 | 140 | **Failed** (P12: 5, P14: 10, P17: 287, P25: 53, P51: 1); did too little |
| 920019 | 70e12683, debug | cluster | `splits` | 6,349 | 5 | 123 | Passed |
| 920003 | f8013493, debug | embedded | `readings` | 12,947 | 18 | 119 | Passed |
| 920016 | 70e12683, debug | cluster | `addresses` | 10,889 | 12 | 131 | Passed |
| 920020 | 70e12683, debug | cluster | `regroups` from 28bac160 | 9,695 | 25 | 123 | **Failed**; did too little |
| 931003 | 827d5d70 | cluster | `regroups` | 8,615 | 22 | 194 | Passed |
| 920020 | 70e12683, debug | cluster | `regroups` from 28bac160 | 11,324 | 25 | 174 | Passed |
| 930001 | 827d5d70 | embedded | `load` | 32,255 | 14 | 176 | **Failed**; did too little |
| 931002 | 827d5d70 | cluster | `load` | 18,546 | 24 | 188 | **Failed**; did too little |
| 930003 | 827d5d70 | embedded | `cells` | 41,474 | 21 | 153 | **Failed** (P61: 1); did too little |
| 930002 | 827d5d70 | embedded | `resumes` | 5,773 | 8 | 150 | Passed |
| 931005 | 827d5d70 | cluster | `damage` | 15,711 | 20 | 147 | Passed |
| 931001 | 827d5d70 | cluster | `markers` | 1,290 | 1 | 169 | Passed |
| 930004 | 827d5d70 | embedded | `readings` | 17,680 | 18 | 195 | Passed |
| 930005 | 827d5d70 | embedded | `undeletes` | 14,035 | 17 | 196 | Passed |
| 930006 | 827d5d70 | embedded | `renames` | 10,622 | 11 | 193 | Passed |
| 931006 | 827d5d70 | cluster | `readings` | 9,602 | 18 | 187 | Passed |
| 931007 | 827d5d70 | cluster | `restores` | 3,807 | 8 | 188 | Passed |
| 930008 | 827d5d70 | embedded | `upgrade` from 28bac160 | 3,956 | 5 | 191 | Passed |
| 930009 | 827d5d70 | embedded | `upgrade` from 020d30f | 4,115 | 5 | 190 | Passed |
| 931004 | 827d5d70 | cluster | `resumes` | 5,765 | 11 | 188 | Passed |
| 931009 | 827d5d70 | cluster | `prunes` | 5,357 | 10 | 191 | Passed |
| 930007 | 827d5d70 | embedded | `splits` | 6,650 | 5 | 188 | Passed |
| 930010 | 827d5d70 | embedded | `mixed` from 28bac160 | 4,993 | 6 | 191 | Passed |
| 931008 | 827d5d70 | cluster | `rejoins` | 7,272 | 9 | 192 | Passed |
| 930011 | 827d5d70 | embedded | `prunes` | 10,418 | 11 | 184 | Passed |
| 930013 | 827d5d70 | embedded | `damage` | 4,020 | 9 | 181 | Passed |
| 930012 | 827d5d70 | embedded | `restores` | 3,847 | 9 | 180 | Passed |
| 930016 | 827d5d70 | embedded | `rights` | 3,644 | 7 | 199 | Passed |
| 930001 | 28bac160 | embedded | `load` | 33,166 | 14 | 200 | **Failed**; did too little |
| 930001 | 827d5d70 | embedded | `load` | 33,231 | 13 | 201 | **Failed**; did too little |
| 930017 | 827d5d70 | embedded | `newcomers` | 2,851 | 6 | 208 | Passed |
| 931011 | 827d5d70 | cluster | `addresses` | 9,984 | 12 | 204 | Passed |
| 931010 | 827d5d70 | cluster | `copies` | 9,560 | 12 | 211 | Passed |
| 931012 | 827d5d70 | cluster | `splits` | 7,025 | 5 | 211 | Passed |
| 930018 | 827d5d70 | embedded | `buckets` | 9,516 | 12 | 207 | Passed |
| 931014 | 827d5d70 | cluster | `undeletes` | 11,283 | 15 | 209 | Passed |
| 931013 | 827d5d70 | cluster | `renames` | 7,230 | 13 | 209 | Passed |
| 931015 | 827d5d70 | cluster | `upgrade` from 28bac160 | 4,438 | 11 | 201 | Passed |
| 930019 | 827d5d70 | embedded | `takeover` | 2,501 | 20 | 203 | Passed |
| 930015 | 827d5d70 | embedded | `names` | 15,032 | 61 | 218 | Passed |
| 931019 | 827d5d70 | cluster | `members` | 10,499 | 10 | 246 | Passed |
| 930020 | 827d5d70 | embedded | `parts` | 5,791 | 10 | 244 | Passed |
| 931017 | 827d5d70 | cluster | `power` | 5,783 | 8 | 248 | Passed |
| 930021 | 827d5d70 | embedded | `members` | 17,575 | 10 | 240 | Passed |
| 931020 | 827d5d70 | cluster | `buckets` | 5,087 | 16 | 231 | Passed |
| 930022 | 827d5d70 | embedded | `power` | 5,069 | 7 | 220 | Passed |
| 930023 | 827d5d70 | embedded | `full` | 4,758 | 4 | 222 | Passed |
| 930024 | 827d5d70 | embedded | `mistakes` | 1,356 | 2 | 221 | Passed |
| 931018 | 827d5d70 | cluster | `full` | 11,979 | 10 | 219 | Passed |
| 931022 | 827d5d70 | cluster | `takeover` | 1,304 | 18 | 212 | **Failed**; did too little |
| 930026 | 827d5d70 | embedded | `crowds` | 4,377 | 1 | 213 | Passed |
| 930025 | 827d5d70 | embedded | `clones` | 1,794 | 1 | 212 | Passed |
| 931016 | 827d5d70 | cluster | `mixed` from 020d30f | 13,412 | 12 | 216 | Passed |
| 931021 | 827d5d70 | cluster | `cuts` | 7,809 | 8 | 208 | Passed |
| 930028 | 827d5d70 | embedded | `rescues` | 7,906 | 5 | 196 | Passed |
| 931025 | 827d5d70 | cluster | `mistakes` | 1,332 | 1 | 184 | Passed |
| 930027 | 827d5d70 | embedded | `copies` | 9,679 | 12 | 184 | Passed |
| 931026 | 827d5d70 | cluster | `rights` | 3,094 | 7 | 175 | Passed |
| 930030 | 827d5d70 | embedded | `lies` | 3,310 | 4 | 169 | Passed |
| 930029 | 827d5d70 | embedded | `oddities` | 9,281 | 6 | 164 | Passed |
| 931027 | 827d5d70 | cluster | `parts` | 4,615 | 9 | 164 | Passed |
| 931028 | 827d5d70 | cluster | `newcomers` | 2,776 | 6 | 173 | Passed |
| 930031 | 827d5d70 | embedded | `cuts` | 8,266 | 2 | 174 | Passed |
| 930032 | 827d5d70 | embedded | `space` | 1,698 | 4 | 180 | Passed |
| 931023 | 827d5d70 | cluster | `pushes` | 12,502 | 29 | 173 | Passed |
| 930034 | 827d5d70 | embedded | `refusals` | 1,973 | 1 | 173 | Passed |
| 931029 | 827d5d70 | cluster | `crowds` | 4,627 | 1 | 170 | Passed |
| 930014 | 827d5d70 | embedded | `pushes` | 14,143 | 26 | 168 | **Failed** (P59: 1) |
| 931024 | 827d5d70 | cluster | `names` | 11,726 | 40 | 167 | Passed |
| 930003 | 827d5d70 | embedded | `cells` | 22,286 | 21 | 167 | **Failed**; did too little |
| 930033 | 827d5d70 | embedded | `markers` | 1,653 | 1 | 172 | Passed |
| 930036 | 827d5d70 | embedded | `attacks` | 2,766 | 1 | 168 | Passed |
| 931032 | 827d5d70 | cluster | `lies` | 3,552 | 3 | 141 | Passed |
| 931034 | 827d5d70 | cluster | `refusals` | 2,511 | 1 | 134 | Passed |
| 931033 | 827d5d70 | cluster | `space` | 1,368 | 4 | 128 | Passed |
| 931031 | 827d5d70 | cluster | `oddities` | 5,375 | 7 | 122 | Passed |
| 931030 | 827d5d70 | cluster | `rescues` | 6,833 | 5 | 112 | Passed |
| 930035 | 827d5d70 | embedded | `memory` | 8,684 | 1 | 112 | Passed |
| 931036 | 827d5d70 | cluster | `attacks` | 2,425 | 1 | 109 | Passed |
| 930014 | 827d5d70 | embedded | `pushes` | 20,998 | 37 | 120 | **Failed** (P10: 13, P12: 143, P14: 10, P17: 1044, P25: 170, P27: 1, P29: 1, P59: 1); did too little; the recorder broke off |
| 931037 | 827d5d70 | cluster | `upgrade` from 020d30f | 4,749 | 11 | 167 | Passed |
| 931035 | 827d5d70 | cluster | `memory` | 7,790 | 1 | 186 | Passed |
| 931038 | 827d5d70 | cluster | `regroups` from 28bac160 | 11,453 | 25 | 163 | Passed |
| 930014 | bcb667be | embedded | `pushes` | 10,939 | 24 | 147 | Passed |
| 932002 | bcb667be | cluster | `addresses` | 13,308 | 12 | 144 | Passed |
| 932001 | bcb667be | cluster | `regroups` | 10,353 | 22 | 138 | Passed |
| 930001 | bcb667be | embedded | `load` | 45,320 | 18 | 122 | **Failed**; did too little |
| 931022 | bcb667be | cluster | `takeover` | 2,008 | 20 | 118 | **Failed**; did too little |
| 932004 | bcb667be | cluster | `takeover` | 1,400 | 18 | 162 | **Failed**; did too little |
| 931002 | bcb667be | cluster | `load` | 30,619 | 27 | 166 | Passed |
| 930003 | bcb667be | embedded | `cells` | 54,932 | 23 | 168 | Passed |
| 932003 | bcb667be | embedded | `load` | 45,520 | 18 | 120 | Passed |

`addresses` was wrong at first, and was mended and run again with its seed. Its limits are unchanged. [A second reading](no-fix.md#two-changes-to-tests) found those changes as strict.
Its first run read too few files, at a load of 240, so it was made to wait for 45 saves after each move. **de426868 removed that wait, which is weaker.** In the second, all its clients were waiting for the frozen node, so the act broke off; now only one uses that node.
`regroups` too once read 1,973 files of the 2,000 that it needs, and now waits for enough saves.
A run that breaks off has no last reading, which accounts for its breaches of P12, P14, P17 and P25.

The release candidate was 827d5d70. The final code, bcb667be, adds two fixes for etcd and changes a constant of the cache. Every act ran to a verdict on the first, and a few were repeated on the second.
Of those 86 runs, 11 failed. **None showed a wrong answer or a loss, but `takeover` on the cluster never did enough work to pass.** Eight acts ran at once, beside the schedules and, until the runs on bcb667be, beside the whole suite at a higher priority.

- **`load`.** Beside the suite, no busy repository switched in time. With the same seed at the same moment, 28bac160 had two such switches and 827d5d70 none, so both failed, and we cannot exclude that the newer is slower when starved.
  Without the suite, bcb667be had seven. That run failed because no long copy was seen to resume; `copies` checks that directly, and passed. A new seed then passed, and so did the cluster with its old one.
- **`cells`.** The act did not repeat a `cell add` whose node was struck, so a later `cell retire` was rightly refused. It now does. Its second run read 283 files of 300, and its third passed.
- **`pushes`.** A gateway died in a forced push, which blocks the switch until a waiver, as the guide says. But a later rename had landed without an answer, so the act waived the wrong name. It now waives both.
  We ended that run during its last reading, which accounts for its breaches of P12, P14, P17 and P25. Those of P10, P27 and P29 are of the blocked repository. In that run and the next, only four repositories of eight switched under pushes (P59). The third passed.
- **`takeover`** on the cluster made 1,849, 2,908 and 2,041 operations on keys, of the 3,000 that it needs. It had no breach. Afterwards, at a load of 36, seed 931022 passed on bcb667be.

A second reader found the changes to `cells`, `pushes` and `regroups` as strict. The history of [the second run on 264 machines](264-machines-again.md), 45,970 operations, also passed when checked again with 827d5d70. Its list of faults is its author's.

### Its schedules

**None of 1,987,000 failed. Only 698,000 ran on the final code, against a target of two million,** and 1,007,000 on the candidate before it. Their seeds are consecutive from 100000000, and each story had about the same processor time.

| Story | bdb82f1e | 827d5d70 | bcb667be |
|---|---|---|---|
| `collection` | 20,000 | 59,000 | 41,000 |
| `copies` | 8,500 | 28,500 | 20,000 |
| `damage` | 12,000 | 48,000 | 33,000 |
| `false-trees` | 3,500 | 9,000 | 7,000 |
| `files-at-switch` | 2,500 | 8,500 | 6,000 |
| `freeze-race` | 26,000 | 93,000 | 60,500 |
| `healing` | 46,000 | 157,000 | 121,000 |
| `keys` | 20,000 | 67,000 | 46,000 |
| `lies` | 4,000 | 19,500 | 9,500 |
| `migration` | 5,000 | 19,000 | 13,000 |
| `mistakes` | 9,500 | 37,500 | 26,000 |
| `outages` | 12,000 | 44,000 | 31,000 |
| `restore-race` | 30,000 | 114,000 | 78,000 |
| `sleepers` | 38,500 | 131,500 | 87,000 |
| `sweep-race` | 32,500 | 126,000 | 88,000 |
| `switch-race` | 12,000 | 45,500 | 31,000 |
| All | 282,000 | 1,007,000 | 698,000 |

Another 300,000 then passed on bcb667be, in about the same proportions, from seed 700000000.

### Its upgrades and reproductions

A store that 020d30f had filled gave the same answers on 827d5d70, embedded and on the cluster, and on bcb667be on the cluster, except for the change to `tags` that the changelog has.

Of 208 reproductions, 196 held on 827d5d70. Eleven of the rest are those of [the section above](#release-02), and the nine copies that follow today's rules hold.
The twelfth, `restart_while_member_rejoins`, broke off when a thread ended while the script was reading `/proc`. It held when run again.

### What had had no second reader

| Change | Verdict |
|---|---|
| 059b4a4d, 4f34b7a8, 1fe2e022, 17252191 and 2ba6f07e, the previous checker's fixes | Sound, by reading. |
| `undeletes`, whose collectors were given pauses | **Weaker.** The act now races collectors without a pause first, as it did, and then those with one. |
| `prunes`, which allows a 404 of `verify` | Fair, since it covers only files that nothing holds. The refusal now has a script, `prune_overtakes_a_revert`. |
| `pushes`, which waives `went-backwards` after an unanswered push | It allows more than the earlier waiver, which did nothing, but only what the guide says. The refs are still judged as registers. |
| [The list of faults on 264 machines](264-machines.md#under-faults) | Sound. |
| `marking.rs`, `documents.rs` and `ownership/guide.rs` | As strict. |

The test `a_backup_that_a_rename_overtakes_fails` went with that behaviour. Two tests now demand that such a backup succeeds, and has each repository once.
They are [stricter, but miss the refusal that remains below format level three](no-fix.md#two-changes-to-tests).
The cluster's `markers` takes nine minutes because six of its backups each wait a minute for a damaged cell.

## Toward 0.3

The judgements in this section are model-labelled.

### The check of f4b1c68b

37 of 39 runs passed. The breaches of 9107113 were a real bug, since fixed. An independent checker found no breach with seeds 77301 to 77307.

- 9107101 (cluster) load: PASSED: 61758 requests, 32 faults, 0 breaches; caught 13 of 13 planted
- 9107102 (cluster) prunes: PASSED: 15867 requests, 10 faults, 0 breaches; caught 3 of 3 planted
- 9107103 (cluster) undeletes: PASSED: 19664 requests, 17 faults, 0 breaches; caught 4 of 4 planted
- 9107104 (cluster) damage: PASSED: 14063 requests, 20 faults, 0 breaches; caught 3 of 3 planted
- 9107105 (cluster) power: PASSED: 10994 requests, 8 faults, 0 breaches; caught 3 of 3 planted
- 9107106 (cluster) restores: PASSED: 4224 requests, 8 faults, 0 breaches; caught 3 of 3 planted
- 9107107 (cluster) members: PASSED: 34812 requests, 10 faults, 0 breaches; caught 4 of 4 planted
- 9107108 (cluster) regroups: PASSED: 17438 requests, 22 faults, 0 breaches; caught 4 of 4 planted
- 9107109 (cluster) cuts: PASSED: 11990 requests, 8 faults, 0 breaches; caught 3 of 3 planted
- 9107110 (cluster) buckets: PASSED: 14267 requests, 17 faults, 0 breaches; caught 4 of 4 planted
- 9107111 (cluster) renames: PASSED: 14163 requests, 11 faults, 0 breaches; caught 5 of 5 planted
- 9107112 (cluster) rejoins: PASSED: 11411 requests, 9 faults, 0 breaches; caught 3 of 3 planted
- 9107113 (cluster) addresses: FAILED: 22455 requests, 10 faults, 1513 breaches (P10: 44, P12: 48, P14: 10, P17: 1205, P25: 204, P35: 1, P51: 1); caught 2 of 2 planted; did too little
- 9107201 (embedded) cells: FAILED: 48775 requests, 28 faults, 0 breaches; caught 4 of 4 planted; did too little
- 9107202 (embedded) names: PASSED: 6760 requests, 15 faults, 0 breaches; caught 4 of 4 planted
- 9107203 (embedded) oddities: PASSED: 10991 requests, 5 faults, 0 breaches; caught 4 of 4 planted
- 9107204 (embedded) lies: PASSED: 3184 requests, 4 faults, 0 breaches; caught 3 of 3 planted
- 9107205 (embedded) rescues: PASSED: 7612 requests, 6 faults, 0 breaches; caught 3 of 3 planted
- 9107206 (embedded) rights: PASSED: 3917 requests, 7 faults, 0 breaches; caught 3 of 3 planted
- 9107207 (embedded) clones: PASSED: 1732 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9107208 (embedded) attacks: PASSED: 2689 requests, 1 faults, 0 breaches; caught 4 of 4 planted
- 9107209 (embedded) memory: PASSED: 5581 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9107210 (embedded) upgrade: PASSED: 4661 requests, 5 faults, 0 breaches; caught 3 of 3 planted
- 9107211 (embedded) markers: PASSED: 1430 requests, 1 faults, 0 breaches; caught 4 of 4 planted
- 9107212 (embedded) copies: PASSED: 10818 requests, 12 faults, 0 breaches; caught 3 of 3 planted
- 9107213 (embedded) refusals: PASSED: 1792 requests, 1 faults, 0 breaches; caught 6 of 6 planted
- 9107214 (embedded) space: PASSED: 1677 requests, 4 faults, 0 breaches; caught 3 of 3 planted
- 9107215 (embedded) readings: PASSED: 13935 requests, 18 faults, 0 breaches; caught 4 of 4 planted
- 9107216 (embedded) newcomers: PASSED: 2912 requests, 5 faults, 0 breaches; caught 3 of 3 planted
- 9107217 (embedded) pushes: PASSED: 4439 requests, 6 faults, 0 breaches; caught 4 of 4 planted
- 9107218 (embedded) crowds: PASSED: 3204 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9107219 (embedded) parts: PASSED: 9451 requests, 10 faults, 0 breaches; caught 4 of 4 planted
- 9107220 (embedded) resumes: PASSED: 3655 requests, 5 faults, 0 breaches; caught 4 of 4 planted
- 9107301 (embedded) cells: PASSED: 48414 requests, 25 faults, 0 breaches; caught 4 of 4 planted
- 9107401 (embedded) full: PASSED: 3138 requests, 4 faults, 0 breaches; caught 3 of 3 planted
- 9107402 (embedded) takeover: PASSED: 3865 requests, 14 faults, 0 breaches; caught 4 of 4 planted
- 9107403 (embedded) mistakes: PASSED: 1089 requests, 2 faults, 0 breaches; caught 3 of 3 planted
- 9107404 (embedded) splits: PASSED: 9208 requests, 5 faults, 0 breaches; caught 5 of 5 planted
- 9107405 (embedded) mixed: PASSED: 5492 requests, 6 faults, 0 breaches; caught 3 of 3 planted

### The check of 9ef73a18

48 of 49 runs passed, and none had a breach. `upgrade` and `mixed` began with f4b1c68b. The runs do not cover 81998755 or 2d2ba33f.
`cells` read 298 saved files of the 300 that it demands. It fell short on f4b1c68b and 827d5d70 too, so that minimum is probably too close to what it manages.
`members` ran on neither store, and only the 15 acts listed ran on the cluster.

- 9108401 (cluster) load: PASSED: 56559 requests, 32 faults, 0 breaches; caught 13 of 13 planted
- 9108402 (cluster) regroups: PASSED: 18823 requests, 22 faults, 0 breaches; caught 4 of 4 planted
- 9108403 (cluster) addresses: PASSED: 10921 requests, 12 faults, 0 breaches; caught 3 of 3 planted
- 9108404 (embedded) takeover: PASSED: 4008 requests, 18 faults, 0 breaches; caught 4 of 4 planted
- 9108405 (embedded) buckets: PASSED: 16020 requests, 13 faults, 0 breaches; caught 4 of 4 planted
- 9108406 (embedded) restores: PASSED: 3938 requests, 9 faults, 0 breaches; caught 3 of 3 planted
- 9108407 (embedded) cells: FAILED: 45666 requests, 25 faults, 0 breaches; caught 4 of 4 planted; did too little
- 9108408 (cluster) restores: PASSED: 4299 requests, 7 faults, 0 breaches; caught 3 of 3 planted
- 9108409 (embedded) renames: PASSED: 14625 requests, 10 faults, 0 breaches; caught 5 of 5 planted
- 9108410 (embedded) pushes: PASSED: 4714 requests, 6 faults, 0 breaches; caught 4 of 4 planted
- 9108411 (embedded) rights: PASSED: 3933 requests, 7 faults, 0 breaches; caught 3 of 3 planted
- 9108412 (embedded) undeletes: PASSED: 20612 requests, 18 faults, 0 breaches; caught 4 of 4 planted
- 9108413 (embedded) prunes: PASSED: 15980 requests, 11 faults, 0 breaches; caught 3 of 3 planted
- 9108414 (embedded) damage: PASSED: 3204 requests, 9 faults, 0 breaches; caught 3 of 3 planted
- 9108415 (embedded) mistakes: PASSED: 1271 requests, 2 faults, 0 breaches; caught 3 of 3 planted
- 9108416 (embedded) markers: PASSED: 1658 requests, 1 faults, 0 breaches; caught 4 of 4 planted
- 9108417 (embedded) upgrade: PASSED: 4570 requests, 5 faults, 0 breaches; caught 3 of 3 planted
- 9108418 (embedded) mixed: PASSED: 5261 requests, 6 faults, 0 breaches; caught 3 of 3 planted
- 9108419 (embedded) load: PASSED: 97224 requests, 26 faults, 0 breaches; caught 13 of 13 planted
- 9108420 (embedded) names: PASSED: 6760 requests, 13 faults, 0 breaches; caught 4 of 4 planted
- 9108421 (embedded) oddities: PASSED: 10971 requests, 4 faults, 0 breaches; caught 4 of 4 planted
- 9108422 (embedded) rescues: PASSED: 8388 requests, 6 faults, 0 breaches; caught 3 of 3 planted
- 9108423 (embedded) parts: PASSED: 9779 requests, 10 faults, 0 breaches; caught 4 of 4 planted
- 9108424 (embedded) resumes: PASSED: 3651 requests, 5 faults, 0 breaches; caught 4 of 4 planted
- 9108425 (embedded) splits: PASSED: 9591 requests, 5 faults, 0 breaches; caught 5 of 5 planted
- 9108426 (embedded) lies: PASSED: 3146 requests, 4 faults, 0 breaches; caught 3 of 3 planted
- 9108427 (embedded) refusals: PASSED: 1849 requests, 1 faults, 0 breaches; caught 6 of 6 planted
- 9108428 (embedded) space: PASSED: 1796 requests, 4 faults, 0 breaches; caught 3 of 3 planted
- 9108429 (embedded) newcomers: PASSED: 3377 requests, 5 faults, 0 breaches; caught 3 of 3 planted
- 9108430 (embedded) full: PASSED: 3255 requests, 4 faults, 0 breaches; caught 3 of 3 planted
- 9108431 (embedded) power: PASSED: 6317 requests, 7 faults, 0 breaches; caught 3 of 3 planted
- 9108432 (embedded) cuts: PASSED: 8825 requests, 2 faults, 0 breaches; caught 2 of 2 planted
- 9108433 (embedded) clones: PASSED: 1841 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9108434 (embedded) copies: PASSED: 11250 requests, 12 faults, 0 breaches; caught 3 of 3 planted
- 9108435 (embedded) readings: PASSED: 15856 requests, 18 faults, 0 breaches; caught 4 of 4 planted
- 9108436 (embedded) attacks: PASSED: 2945 requests, 1 faults, 0 breaches; caught 4 of 4 planted
- 9108437 (embedded) crowds: PASSED: 3554 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9108438 (embedded) memory: PASSED: 5529 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9108439 (cluster) buckets: PASSED: 12752 requests, 19 faults, 0 breaches; caught 4 of 4 planted
- 9108440 (cluster) takeover: PASSED: 2867 requests, 16 faults, 0 breaches; caught 4 of 4 planted
- 9108441 (cluster) undeletes: PASSED: 17585 requests, 17 faults, 0 breaches; caught 4 of 4 planted
- 9108442 (cluster) prunes: PASSED: 12978 requests, 10 faults, 0 breaches; caught 3 of 3 planted
- 9108443 (cluster) renames: PASSED: 14773 requests, 12 faults, 0 breaches; caught 5 of 5 planted
- 9108444 (cluster) pushes: PASSED: 4738 requests, 6 faults, 0 breaches; caught 4 of 4 planted
- 9108445 (cluster) rights: PASSED: 3520 requests, 7 faults, 0 breaches; caught 3 of 3 planted
- 9108446 (cluster) damage: PASSED: 14802 requests, 20 faults, 0 breaches; caught 3 of 3 planted
- 9108447 (cluster) upgrade: PASSED: 6070 requests, 11 faults, 0 breaches; caught 3 of 3 planted
- 9108461 (cluster) mixed: PASSED: 7835 requests, 12 faults, 0 breaches; caught 3 of 3 planted
- 9108462 (cluster) names: PASSED: 5999 requests, 12 faults, 0 breaches; caught 4 of 4 planted

### The suite, reproductions and upgrades

| Commit | Run | Result |
|---|---|---|
| 67b02878 | The suite, at a load of up to 139 | 11 of 2,261 failed. Ten were mistakes in the new changes, since mended. `a_damaged_leader_gives_way_while_a_follower_is_paused_and_is_then_replaced` timed out, as it did again on 2d2ba33f. |
| 47832aa9 | The suite | 3 of 2,306 failed: a private name was revealed, and two new tests failed. All are mended. |
| 47832aa9 | 249 reproductions | 229 held. Fourteen are the expected exceptions, and four held once nginx was installed. `held_overtaken_leftovers` was a regression, since mended. The proxy of `annotated_tag_never_switches` dies on git's `/info/refs`, which `verify` now reads. |
| 9ef73a18 | Upgrade from 020d30f | **Failed:** private URLs of the old release got 403. |
| 2d2ba33f | Upgrades from 020d30f and f4b1c68b | Passed on both stores, except for the change to `tags` that the changelog has. For f4b1c68b the script skipped its purges before the switch. |
| 2d2ba33f | The suite | 1 of 2,310 failed: the damaged leader was again not replaced in time. |

The guard has not changed since f4b1c68b. By reading, it looks for damage in its own database only while a member is far behind.
So if the third guard takes the lead away first, and the follower returns, the damaged member may stay until it restarts. No log confirms that.
The guard now repeats a reading that failed. The race stays a known issue until runs show that this ends it. The change had no second reader.

The main job, `tessera-lab bench --seconds 10 --gbps 24 --unscaled`, ran three times on each commit:

| Commit | Gb/s per busy core | Xet pulls on time, % |
|---|---|---|
| f4b1c68b | 3.51, 3.30, 3.44 | 99.7, 99.6, 99.6 |
| 574772bf | 3.51, 3.24, 3.34 | 99.8, 98.9, 99.8 |

### Leads that have no script

Most come from reading the code. Those marked "new" follow from changes since f4b1c68b.

- **Collection and checks**
  - `gc run --resume` resets the deletion cap. By reading, it then deletes no more than a new run would.
  - A full cell's deletion entries are copied again by each collection. Not tried; it would cost only requests and room.
  - `mark_remains` ignores a brief outage of a cell. By reading, that only condemns the chunks, and their grace then ends after the purge's.
  - `check` names only 200 files in each partition. It counts them all.
  - `scrub status` lists purged files, and one dead cell may stop a scrub. By reading both are so: the list is that of the last pass, and a cell's error fails the step. Neither was run.
- **Groups, backup and restore**
  - An idle node may miss the moves of all three members of an added group, and `follow_moved_members` misses a second move.
  - A refused `accept-loss` that names the wrong group may stop that group.
  - A cell that hangs on PUTs alone delays a backup by 60 s.
  - An order that was logged and then refused may take effect at a restore.
- **Rights**
  - A `token revoke` that is interrupted while a cell is frozen leaves the token working (new).
  - URLs of private files that are copied but not switched hang while the legacy hub is down (new).
  - `permit` may refuse the hub's guests of a repository that is kept private.
  - A commit deletes a bucket's objects without the hub's fresh approval.
  - A presigned URL of version 2 accepts a doubled, unsigned subresource.
- **S3**
  - `tessera pull` of a busy bucket once exited with 3. [The others have outcomes](bucket-takeover.md#leads).
- **HTTP**
  - Behind Traefik, a refused body with `Expect` gets a broken connection.
  - `trace_below` over a huge folder may take more than 19 s.

## 244437fa, and the fixes after it

### The recorder on 244437fa

Only 11 acts ran, at a load of 40 to 102. `cells` read 289 of the 300 files that it must.

- 930201 (cluster) members: PASSED: 30276 requests, 10 faults, 0 breaches; caught 4 of 4 planted
- 930202 (cluster) regroups: PASSED: 19333 requests, 25 faults, 0 breaches; caught 4 of 4 planted
- 930101 (embedded) cells: FAILED: 53965 requests, 24 faults, 0 breaches; caught 4 of 4 planted; did too little
- 930102 (embedded) takeover: PASSED: 3411 requests, 15 faults, 0 breaches; caught 4 of 4 planted
- 930103 (embedded) upgrade: PASSED: 4461 requests, 5 faults, 0 breaches; caught 3 of 3 planted
- 930104 (embedded) mixed: PASSED: 5487 requests, 6 faults, 0 breaches; caught 3 of 3 planted
- 930105 (embedded) buckets: PASSED: 16747 requests, 13 faults, 0 breaches; caught 4 of 4 planted
- 930203 (cluster) load: PASSED: 54421 requests, 30 faults, 0 breaches; caught 13 of 13 planted
- 930106 (embedded) renames: PASSED: 14213 requests, 11 faults, 0 breaches; caught 5 of 5 planted
- 930107 (embedded) prunes: PASSED: 15712 requests, 11 faults, 0 breaches; caught 3 of 3 planted
- 930204 (cluster) addresses: PASSED: 10307 requests, 12 faults, 0 breaches; caught 3 of 3 planted

### The recorder after the fixes

`upgrade`, `mixed` and `regroups` began with f4b1c68b. No fault now excuses a real program's 4xx.

- 9209004 (cluster, 27196502) rejoins: PASSED: 10760 requests, 9 faults, 0 breaches; caught 3 of 3 planted
- 9209003 (cluster, 27196502) addresses: PASSED: 13966 requests, 12 faults, 0 breaches; caught 3 of 3 planted
- 9209002 (cluster, 27196502) regroups: PASSED: 13641 requests, 25 faults, 0 breaches; caught 4 of 4 planted
- 9209006 (cluster, 27196502) upgrade: PASSED: 5703 requests, 11 faults, 0 breaches; caught 3 of 3 planted
- 9209007 (cluster, 27196502) mixed: PASSED: 7838 requests, 12 faults, 0 breaches; caught 3 of 3 planted
- 9209005 (cluster, 27196502) members: PASSED: 33187 requests, 10 faults, 0 breaches; caught 4 of 4 planted
- 9209008 (embedded, 27196502) buckets: PASSED: 17194 requests, 13 faults, 0 breaches; caught 4 of 4 planted
- 9209001 (cluster, 27196502) load: PASSED: 49152 requests, 33 faults, 0 breaches; caught 13 of 13 planted
- 9209010 (embedded, 27196502) restores: PASSED: 4370 requests, 9 faults, 0 breaches; caught 3 of 3 planted
- 9209011 (embedded, 27196502) pushes: PASSED: 4501 requests, 5 faults, 0 breaches; caught 4 of 4 planted
- 9209009 (embedded, 27196502) takeover: PASSED: 4898 requests, 17 faults, 0 breaches; caught 4 of 4 planted
- 9209012 (embedded, 27196502) prunes: PASSED: 16111 requests, 11 faults, 0 breaches; caught 3 of 3 planted
- 9209014 (embedded, 27196502) renames: PASSED: 15878 requests, 11 faults, 0 breaches; caught 5 of 5 planted
- 9209015 (embedded, 27196502) undeletes: PASSED: 21848 requests, 19 faults, 0 breaches; caught 4 of 4 planted
- 9209018 (embedded, 27196502) refusals: PASSED: 1932 requests, 1 faults, 0 breaches; caught 6 of 6 planted
- 9209017 (embedded, 27196502) parts: PASSED: 9275 requests, 10 faults, 0 breaches; caught 4 of 4 planted
- 9209020 (embedded, 27196502) damage: PASSED: 3285 requests, 9 faults, 0 breaches; caught 3 of 3 planted
- 9209019 (embedded, 27196502) rights: PASSED: 3963 requests, 7 faults, 0 breaches; caught 3 of 3 planted
- 9209021 (embedded, 27196502) mistakes: PASSED: 862 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9209022 (embedded, 27196502) markers: PASSED: 1669 requests, 1 faults, 0 breaches; caught 4 of 4 planted
- 9209023 (embedded, 27196502) names: PASSED: 7374 requests, 16 faults, 0 breaches; caught 4 of 4 planted
- 9209024 (embedded, 27196502) oddities: PASSED: 10661 requests, 4 faults, 0 breaches; caught 4 of 4 planted
- 9209016 (embedded, 27196502) resumes: PASSED: 4130 requests, 5 faults, 0 breaches; caught 4 of 4 planted
- 9209027 (embedded, 27196502) lies: PASSED: 3125 requests, 3 faults, 0 breaches; caught 3 of 3 planted
- 9209025 (embedded, 27196502) rescues: PASSED: 8261 requests, 5 faults, 0 breaches; caught 3 of 3 planted
- 9209026 (embedded, 27196502) splits: PASSED: 8998 requests, 5 faults, 0 breaches; caught 5 of 5 planted
- 9209028 (embedded, 27196502) space: PASSED: 1658 requests, 4 faults, 0 breaches; caught 3 of 3 planted
- 9209029 (embedded, 27196502) newcomers: PASSED: 2949 requests, 5 faults, 0 breaches; caught 3 of 3 planted
- 9209013 (embedded, 27196502) cells: PASSED: 47865 requests, 22 faults, 0 breaches; caught 4 of 4 planted
- 9209030 (embedded, 27196502) full: PASSED: 3136 requests, 4 faults, 0 breaches; caught 3 of 3 planted
- 9209031 (embedded, 27196502) power: PASSED: 7114 requests, 7 faults, 0 breaches; caught 3 of 3 planted
- 9209032 (embedded, 27196502) cuts: PASSED: 9057 requests, 2 faults, 0 breaches; caught 2 of 2 planted
- 9209033 (embedded, 27196502) clones: PASSED: 1607 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9209036 (embedded, fccafa72) attacks: PASSED: 2783 requests, 1 faults, 0 breaches; caught 4 of 4 planted
- 9209037 (embedded, fccafa72) crowds: PASSED: 3273 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9209034 (embedded, 27196502) copies: PASSED: 11777 requests, 12 faults, 0 breaches; caught 3 of 3 planted
- 9209038 (embedded, fccafa72) memory: PASSED: 5393 requests, 1 faults, 0 breaches; caught 3 of 3 planted
- 9209035 (embedded, 27196502) readings: PASSED: 14007 requests, 18 faults, 0 breaches; caught 4 of 4 planted
- 9209104 (embedded, fccafa72) pushes: PASSED: 4922 requests, 6 faults, 0 breaches; caught 4 of 4 planted
- 9209103 (embedded, fccafa72) renames: PASSED: 14819 requests, 11 faults, 0 breaches; caught 5 of 5 planted
- 9209105 (embedded, fccafa72) prunes: PASSED: 16096 requests, 11 faults, 0 breaches; caught 3 of 3 planted
- 9209106 (embedded, fccafa72) buckets: PASSED: 18924 requests, 13 faults, 0 breaches; caught 4 of 4 planted
- 9209102 (embedded, fccafa72) resumes: PASSED: 3377 requests, 5 faults, 0 breaches; caught 4 of 4 planted
- 9209107 (embedded, fccafa72) rights: PASSED: 3854 requests, 7 faults, 0 breaches; caught 3 of 3 planted
- 9209110 (embedded, fccafa72) damage: PASSED: 3304 requests, 9 faults, 0 breaches; caught 3 of 3 planted
- 9209111 (embedded, fccafa72) refusals: PASSED: 1832 requests, 1 faults, 0 breaches; caught 6 of 6 planted
- 9209108 (embedded, fccafa72) parts: PASSED: 9303 requests, 10 faults, 0 breaches; caught 4 of 4 planted
- 9209109 (embedded, fccafa72) takeover: PASSED: 4426 requests, 16 faults, 0 breaches; caught 4 of 4 planted
- 9209101 (cluster, fccafa72) load: PASSED: 60285 requests, 32 faults, 0 breaches; caught 13 of 13 planted
- 9209112 (embedded, fccafa72) names: PASSED: 5962 requests, 12 faults, 0 breaches; caught 4 of 4 planted

### The suite

| Commit | Failed | Cause |
|---|---|---|
| 244437fa | 1, and in another run another | [Both tests were at fault](bugs/tests_failed_by_chance.md). |
| 67af6c03 | The documentation's lint, and 6 tests | Four came from [a fix that we undid](bugs/whole_upload_exceeds_the_edge.md). One was [a needless 503](bugs/refused_purge_took_files.md), and four new tables had no rule for a split. |
| 27196502 | None | |
| 13ae828c | 2 | [Another needless 503](bugs/refused_first_commit_leaves_a_commit.md). And `etcd create` took a link for its own mark, where it must refuse. |
| 62e10d7a | None, and in a second run 1 | `every_promise_is_kept_under_faults_while_a_bucket_is_taken_over`, seed 3372001818: [a false finding of `verify`](bugs/slow_clock_fails_a_buckets_verify.md). |

On fccafa72, 234 of 249 reproductions held. The rest are the fourteen expected exceptions, and `annotated_tag_never_switches`, whose proxy is at fault.
Upgrades from f4b1c68b passed on both stores. Those from 020d30f flagged only the announced change to `tags`.

### What the fixes cost

`tessera-lab bench --seconds 10 --unscaled` ran three times on each commit, on 32 cores. No transfer failed.

| | f4b1c68b | 13ae828c |
|---|---|---|
| Embedded, at 24 Gb/s: Gb/s per busy core | 3.24, 3.13, 3.43 | 3.01, 3.01, 3.38 |
| Xet pulls on time, % | 100, 99.5, 99.5 | 99.7, 99.3, 99.7 |
| `--cluster`, at 14 Gb/s: Gb/s per busy core | 0.82, 0.90, 0.85 | 0.82, 0.77, 0.83 |
| Xet pulls on time, % | 94.6, 98.4, 98.8 | 92.6, 98.8, 90.3 |
| etcd's busy cores, median | 3.31 | 4.00 |

Each read now asks three members of etcd. We did not time the fixes apart, and the later commit's runs also waited longer for their host's processors.

### More leads that have no script

- Those about buckets [have outcomes](bucket-takeover.md#leads).
- A restore probably undoes `migrate pause` and `--no-switch`. The hub's revocation is logged only just after it is stored.
- A passed login makes about 100 requests to the legacy hub. A user's branch that is named like a marker blocks the switch.
- In a rolling upgrade, old nodes twice answered "No such route" around `migrate start`.
- `UploadPartCopy` at shifted offsets stored about 30% anew. 324 stalled downloads from the legacy hub held 880 MB.

## Repeated runs of torture

The suite's runs of torture were repeated in debug builds, with fresh seeds but for the first row. No promise was broken.
The failures came from [a slow clock](bugs/slow_clock_fails_a_buckets_verify.md) in the first row, and from [starved workers](bugs/uneven_hub_starves_workers.md) in the others.

| Run | Failed on 4caaca03 | Failed with both fixes |
|---|---|---|
| A bucket's takeover, seed 3372001818 | 3 of 4 | 0 of 9 |
| A bucket's takeover | 0 of 11 | 0 of 5 |
| No faults | 1 of 5 | 0 of 10 |
| False lists of files | 2 of 4 | 0 of 10 |
| Other lies | 0 of 5 | 0 of 4 |
| The operator's mistakes | 0 of 5 | 0 of 4 |
| An overload | 0 of 5 | 0 of 4 |
| All faults, embedded | 0 of 11 | 0 of 5 |
| All faults, on the cluster | 0 of 4 | 0 of 2 |
| Restores on the cluster | 0 of 3 | 0 of 1 |

With a legacy hub, the first round had no switch in 12 of 42 runs before the fixes, and in none of the first 39 after them. The machine's load was 110 to 230 before, and 30 to 170 after, so that comparison favours the fixes.
These are too few runs to show that under one in a hundred fails. The three tests that plant a bug were not repeated.

The first fix shifted the simulation's schedules, and `every_bug_planted_in_a_buckets_takeover_is_caught` failed. In `sleepers` 2640, `BUG_NOTE_UNCONDITIONAL` only blocks the switch, and without that bug the schedule passes. The search now goes on past such a schedule.

## The recorder's stricter judges

[Known breaches now count](../lab/recorder/README.md), and faults excuse less. In falsified records, the judges caught a 503 for a switched repository while only the hub or Ceph was struck,
a missing entry of the audit log, and an unchanged key that an earlier commit id lacks. The rule for one etcd member was not tried in that way.
Any node's fault still excuses a real program's missing answer, and a fault still excuses a wait that long outlasts it.

These runs used a release build without the two fixes above. Those of seed 9310001 had the older judges.

- 9310001 (embedded) load: PASSED: 57456 requests, 23 faults, 0 breaches; caught 13 of 13 planted
- 9310001 (embedded) renames: PASSED: 13079 requests, 11 faults, 0 breaches; caught 5 of 5 planted
- 9310001 (embedded) prunes: PASSED: 14092 requests, 11 faults, 0 breaches; caught 3 of 3 planted
- 9310001 (embedded) newcomers: PASSED: 3257 requests, 6 faults, 0 breaches; caught 3 of 3 planted
- 9310001 (embedded) buckets: PASSED: 12738 requests, 13 faults, 0 breaches; caught 4 of 4 planted
- 9310001 (embedded) takeover: PASSED: 3095 requests, 19 faults, 0 breaches; caught 4 of 4 planted
- 9310001 (embedded) pushes: PASSED: 5977 requests, 8 faults, 0 breaches; caught 4 of 4 planted
- 9310001 (embedded) cells: PASSED: 43511 requests, 23 faults, 0 breaches; caught 4 of 4 planted
- 9310003 (cluster) load: FAILED AS KNOWN: 35231 requests, 26 faults, 0 new breaches, 228 known (P10: 223, P27: 5); caught 13 of 13 planted
- 9310005 (embedded) cells: PASSED: 63944 requests, 23 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9310005 (embedded) takeover: PASSED: 4421 requests, 17 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9310005 (embedded) pushes: FAILED AS KNOWN: 4138 requests, 5 faults, 0 new breaches, 13 known (P10: 13); caught 4 of 4 planted
- 9310005 (embedded) renames: PASSED: 13646 requests, 11 faults, 0 new breaches, 0 known; caught 5 of 5 planted
- 9310005 (embedded) prunes: FAILED AS KNOWN: 13391 requests, 11 faults, 0 new breaches, 2 known (P65: 2); caught 3 of 3 planted
- 9310005 (embedded) newcomers: FAILED AS KNOWN: 3184 requests, 5 faults, 0 new breaches, 36 known (P10: 2, P56: 34); caught 3 of 3 planted
- 9310005 (embedded) load: FAILED AS KNOWN: 76681 requests, 20 faults, 0 new breaches, 635 known (P10: 632, P27: 3); caught 13 of 13 planted
- 9310005 (embedded) buckets: PASSED: 15091 requests, 12 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 931022 (cluster) takeover: PASSED: 2560 requests, 15 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 931022 (cluster) addresses: PASSED: 13443 requests, 12 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 931022 (cluster) members: PASSED: 32766 requests, 10 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 931022 (cluster) power: FAILED AS KNOWN: 10172 requests, 8 faults, 0 new breaches, 3 known (P10: 3); caught 3 of 3 planted
- 931022 (cluster) cuts: FAILED AS KNOWN: 11445 requests, 8 faults, 0 new breaches, 2 known (P10: 2); caught 3 of 3 planted
- 931022 (cluster) restores: PASSED: 4443 requests, 7 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 931022 (cluster) damage: FAILED AS KNOWN: 14361 requests, 20 faults, 0 new breaches, 9 known (P10: 9); caught 3 of 3 planted
- 930001 (embedded) load: FAILED AS KNOWN: 80539 requests, 23 faults, 0 new breaches, 862 known (P10: 855, P27: 7); caught 13 of 13 planted
- 930001 (embedded) undeletes: PASSED: 21335 requests, 19 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 930001 (embedded) names: FAILED AS KNOWN: 5104 requests, 10 faults, 0 new breaches, 47 known (P10: 47); caught 4 of 4 planted
- 930001 (embedded) rights: FAILED AS KNOWN: 3786 requests, 7 faults, 0 new breaches, 1 known (P10: 1); caught 3 of 3 planted
- 930001 (embedded) lies: FAILED AS KNOWN: 3125 requests, 3 faults, 0 new breaches, 2 known (P10: 2); caught 3 of 3 planted
- 930001 (embedded) full: PASSED: 3233 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 930001 (embedded) parts: FAILED AS KNOWN: 8660 requests, 10 faults, 0 new breaches, 27 known (P10: 27); caught 4 of 4 planted
- 930001 (embedded) resumes: FAILED AS KNOWN: 4318 requests, 6 faults, 0 new breaches, 17 known (P10: 17); caught 4 of 4 planted

### Old failures, tried again

| Failure | Outcome |
|---|---|
| `cells` did too little | The act was at fault. It ran for a fixed time, in which its owners read about as many files as it demands: from 283 to 337. It now goes on until they have read enough. |
| Three duplicates hung in seed 8009 | Three more hung, and [their cause is known](bugs/ended_duplicate_is_held.md). That seed had the same short upload timeout. |
| A pull hung in seed 8009 | Not reproduced in four runs of `load`. One download by huggingface_hub failed after 50 s, probably because the recorder's proxy ended at its first refused connection. It now goes on. |
| `load` switched no busy repository when starved | Probably [starved workers](bugs/uneven_hub_starves_workers.md). We did not have that run's record. |
| `load` saw no long copy resume, with seed 930001 | Not reproduced. Four runs saw 3, 4, 3 and 1, the last with that seed, so it can still fall short by chance. |
| `takeover` did too little, with seed 931022 | Not reproduced: it made 3,861 operations, of the 3,000 that it needs. That margin is thin, and the failed runs had higher loads. |
| 2 of 338 writes to a bucket got no answer | Not reproduced in 7,485 writes without faults (seeds 371318006, 707135167 and 2905257981), at a lower load. |
| `annotated_tag_never_switches` copied nothing | Not reproduced in 15 more runs on f4b1c68b. |
| 13 transfers on 264 machines, two timeouts with a destroyed cell, a collection unfinished at 200 s, a collapse in an overload, and the waits during a move | Not tried again. [The timeouts](two-copies.md) and [the collection](small-collections.md) have likely causes, which are fixed. |

## 848e1e07, and the fixes after it

The first check ran only 10 of 38 acts, on a machine with a load of 60 to 246. Eight passed. `takeover` (13531201) did too little, and `renames` (13531205) found [a bug](bugs/dead_rename_fails_a_purge.md).

The suite on 6f053372 failed one test, which [demanded a 503 that a fix had ended](bugs/dead_rename_fails_a_purge.md). In a second run, another [failed by chance](bugs/tests_failed_by_chance.md).

After the fixes, 237 of 249 reproductions held. Upgrades from f4b1c68b to 17f97aa0 passed on both stores, and those from 020d30f flagged the announced change to `tags`. The recorder gave:

- 9414505 (embedded, 17f97aa0) readings: FAILED AS KNOWN: 14342 requests, 18 faults, 0 new breaches, 74 known (P10: 74); caught 4 of 4 planted
- 9414504 (cluster, 17f97aa0) regroups: FAILED AS KNOWN: 14982 requests, 25 faults, 0 new breaches, 8 known (P10: 8); caught 4 of 4 planted
- 9414507 (cluster, 17f97aa0) rejoins: PASSED: 9515 requests, 9 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414503 (embedded, 17f97aa0) resumes: FAILED AS KNOWN: 3439 requests, 5 faults, 0 new breaches, 12 known (P10: 12); caught 4 of 4 planted
- 9414506 (cluster, 17f97aa0) addresses: PASSED: 12427 requests, 12 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414502 (embedded, 17f97aa0) cells: PASSED: 44293 requests, 24 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9414501 (cluster, 17f97aa0) load: FAILED AS KNOWN: 52584 requests, 28 faults, 0 new breaches, 520 known (P10: 520); caught 13 of 13 planted
- 9414508 (cluster, 17f97aa0) takeover: PASSED: 2294 requests, 15 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9414510 (cluster, 17f97aa0) members: PASSED: 27808 requests, 10 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9414509 (cluster, 17f97aa0) renames: FAILED AS KNOWN: 13912 requests, 12 faults, 0 new breaches, 1 known (P10: 1); caught 5 of 5 planted
- 9414514 (embedded, 17f97aa0) mixed: FAILED AS KNOWN: 5656 requests, 6 faults, 0 new breaches, 58 known (P10: 58); caught 3 of 3 planted
- 9414513 (embedded, 17f97aa0) copies: FAILED AS KNOWN: 12004 requests, 12 faults, 0 new breaches, 56 known (P10: 56); caught 3 of 3 planted
- 9414512 (embedded, 17f97aa0) undeletes: PASSED: 19939 requests, 19 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9414511 (cluster, 17f97aa0) restores: PASSED: 4108 requests, 8 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414515 (embedded, 17f97aa0) upgrade: FAILED AS KNOWN: 4640 requests, 5 faults, 0 new breaches, 10 known (P10: 10); caught 3 of 3 planted
- 9414516 (embedded, 17f97aa0) parts: FAILED AS KNOWN: 8393 requests, 10 faults, 0 new breaches, 22 known (P10: 22); caught 4 of 4 planted
- 9414517 (embedded, 17f97aa0) clones: PASSED: 1749 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414518 (embedded, 17f97aa0) rescues: FAILED AS KNOWN: 8172 requests, 6 faults, 0 new breaches, 8 known (P10: 8); caught 3 of 3 planted
- 9414520 (embedded, 17f97aa0) names: FAILED AS KNOWN: 5969 requests, 13 faults, 0 new breaches, 56 known (P10: 56); caught 4 of 4 planted
- 9414519 (embedded, 17f97aa0) splits: FAILED AS KNOWN: 9189 requests, 5 faults, 0 new breaches, 33 known (P10: 33); caught 5 of 5 planted
- 9414521 (embedded, 10fab394) memory: PASSED: 5320 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414523 (embedded, 10fab394) prunes: FAILED AS KNOWN: 15961 requests, 11 faults, 0 new breaches, 4 known (P65: 4); caught 3 of 3 planted
- 9414522 (embedded, 10fab394) cuts: FAILED AS KNOWN: 9241 requests, 2 faults, 0 new breaches, 1 known (P10: 1); caught 2 of 2 planted
- 9414524 (embedded, 10fab394) oddities: FAILED AS KNOWN: 10430 requests, 4 faults, 0 new breaches, 3 known (P10: 3); caught 4 of 4 planted
- 9414525 (embedded, 10fab394) buckets: PASSED: 18436 requests, 13 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9414527 (embedded, 10fab394) power: FAILED AS KNOWN: 5932 requests, 7 faults, 0 new breaches, 2 known (P10: 2); caught 3 of 3 planted
- 9414528 (embedded, 10fab394) markers: PASSED: 1597 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9414526 (embedded, 10fab394) crowds: PASSED: 3320 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414529 (embedded, 10fab394) full: PASSED: 3581 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414530 (embedded, 10fab394) space: PASSED: 1726 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414531 (embedded, 10fab394) pushes: FAILED AS KNOWN: 3818 requests, 5 faults, 0 new breaches, 11 known (P10: 11); caught 4 of 4 planted
- 9414533 (embedded, 10fab394) lies: FAILED AS KNOWN: 3403 requests, 4 faults, 0 new breaches, 3 known (P10: 3); caught 3 of 3 planted
- 9414532 (embedded, 10fab394) rights: PASSED: 3802 requests, 7 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414534 (embedded, 10fab394) newcomers: FAILED AS KNOWN: 3261 requests, 5 faults, 0 new breaches, 34 known (P10: 1, P56: 33); caught 3 of 3 planted
- 9414535 (embedded, 10fab394) damage: FAILED AS KNOWN: 3160 requests, 9 faults, 0 new breaches, 4 known (P10: 4); caught 3 of 3 planted
- 9414536 (embedded, 10fab394) mistakes: PASSED: 984 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414537 (embedded, 10fab394) attacks: PASSED: 2775 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9414538 (embedded, 10fab394) refusals: PASSED: 1859 requests, 1 faults, 0 new breaches, 0 known; caught 6 of 6 planted
- 9414605 (embedded, 10fab394) names: FAILED AS KNOWN: 6049 requests, 13 faults, 0 new breaches, 51 known (P10: 51); caught 4 of 4 planted
- 9414606 (embedded, 10fab394) rescues: FAILED AS KNOWN: 8054 requests, 5 faults, 0 new breaches, 8 known (P10: 8); caught 3 of 3 planted
- 9414607 (embedded, 10fab394) mixed: FAILED AS KNOWN: 5300 requests, 6 faults, 0 new breaches, 56 known (P10: 56); caught 3 of 3 planted
- 9414604 (cluster, 10fab394) restores: PASSED: 4153 requests, 8 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414608 (embedded, 10fab394) upgrade: FAILED AS KNOWN: 4524 requests, 5 faults, 0 new breaches, 10 known (P10: 10); caught 3 of 3 planted
- 9414610 (embedded, 10fab394) parts: FAILED AS KNOWN: 9095 requests, 10 faults, 0 new breaches, 32 known (P10: 32); caught 4 of 4 planted
- 9414609 (embedded, 10fab394) splits: FAILED AS KNOWN: 9308 requests, 5 faults, 0 new breaches, 26 known (P10: 26); caught 5 of 5 planted
- 9414611 (embedded, 10fab394) clones: PASSED: 1897 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 9414612 (embedded, 10fab394) copies: FAILED AS KNOWN: 11692 requests, 12 faults, 0 new breaches, 41 known (P10: 41); caught 3 of 3 planted
- 9414603 (cluster, 10fab394) load: FAILED AS KNOWN: 58113 requests, 34 faults, 0 new breaches, 404 known (P10: 403, P27: 1); caught 13 of 13 planted
- 9414613 (embedded, 10fab394) readings: FAILED AS KNOWN: 13937 requests, 18 faults, 0 new breaches, 59 known (P10: 59); caught 4 of 4 planted
- 9414616 (cluster, 10fab394) takeover: PASSED: 2562 requests, 15 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 9414615 (embedded, 10fab394) undeletes: PASSED: 21068 requests, 19 faults, 0 new breaches, 0 known; caught 4 of 4 planted

Nine further runs on 10fab394 showed no new breach. Their lines were not kept.

## a64cf07d, the first candidate for 0.3

All 38 acts ran in each mode that they have, and 11 again with further seeds: 954,958 requests and 808 faults. 35 runs passed, 46 had only known breaches, and one found [a new bug](bugs/rename_across_the_switch_gets_409.md).
None began at a load above 60, but it reached 111. Each known breach was compared with its record:

| Promise | Breaches | Issue |
|---|---|---|
| P10 | 3,373 | A purge was refused before its repository's switch had been ordered. |
| P10 | 22 | `curl -C -` or `wget -c` was refused on a path that had been overwritten. |
| P27 | 25 | A restore forgot a deletion (`restore_forgets_remade_branch`). |
| P27 | 2 | `restore_shows_refused_commit`. It also breaks P6 on the branch `brief`, whose log the judge does not read. |
| P56 | 66 | A token with an unstated limit lost rights at the switch. |
| P65 | 16 | A prune took a file that a push had been told not to upload. |

The judge calls every waiver known, whatever its cause. A separate checker sampled P71 to P117 without load, and found three small bugs. It left a 404 at a blocked file's `/blob/` URL and one 412 untraced.
`markers` took 491 s on the cluster and 38 s embedded, and we did not find out why.

- 38889104 (embedded) lies: FAILED AS KNOWN: 3433 requests, 5 faults, 0 new breaches, 4 known (P10: 4); caught 3 of 3 planted
- 38889102 (embedded) names: FAILED AS KNOWN: 5607 requests, 12 faults, 0 new breaches, 42 known (P10: 42); caught 4 of 4 planted
- 38889106 (embedded) rights: FAILED AS KNOWN: 3999 requests, 7 faults, 0 new breaches, 2 known (P10: 2); caught 3 of 3 planted
- 38889107 (embedded) damage: FAILED AS KNOWN: 3144 requests, 9 faults, 0 new breaches, 4 known (P10: 4); caught 3 of 3 planted
- 38889103 (embedded) oddities: FAILED AS KNOWN: 10715 requests, 4 faults, 0 new breaches, 4 known (P10: 4); caught 4 of 4 planted
- 38889105 (embedded) rescues: FAILED AS KNOWN: 8238 requests, 5 faults, 0 new breaches, 11 known (P10: 11); caught 3 of 3 planted
- 38889111 (embedded) mistakes: PASSED: 878 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889109 (embedded) power: FAILED AS KNOWN: 7173 requests, 7 faults, 0 new breaches, 3 known (P10: 3); caught 3 of 3 planted
- 38889108 (embedded) cuts: FAILED AS KNOWN: 8982 requests, 2 faults, 0 new breaches, 2 known (P10: 2); caught 2 of 2 planted
- 38889110 (embedded) restores: PASSED: 3963 requests, 9 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889114 (embedded) attacks: PASSED: 2978 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889113 (embedded) full: PASSED: 3732 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889120 (embedded) refusals: PASSED: 2071 requests, 1 faults, 0 new breaches, 0 known; caught 6 of 6 planted
- 38889118 (embedded) markers: PASSED: 1603 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889112 (embedded) clones: PASSED: 1997 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889115 (embedded) memory: PASSED: 4824 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889121 (embedded) space: PASSED: 1780 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889124 (embedded) newcomers: FAILED AS KNOWN: 3147 requests, 5 faults, 0 new breaches, 37 known (P10: 2, P56: 35); caught 3 of 3 planted
- 38889122 (embedded) members: PASSED: 32335 requests, 10 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889119 (embedded) copies: FAILED AS KNOWN: 12015 requests, 12 faults, 0 new breaches, 50 known (P10: 50); caught 3 of 3 planted
- 38889101 (embedded) load: FAILED AS KNOWN: 87263 requests, 24 faults, 0 new breaches, 1119 known (P10: 1106, P27: 13); caught 13 of 13 planted
- 38889126 (embedded) pushes: FAILED AS KNOWN: 4540 requests, 6 faults, 0 new breaches, 16 known (P10: 16); caught 4 of 4 planted
- 38889125 (embedded) buckets: PASSED: 16045 requests, 13 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889129 (embedded) crowds: PASSED: 3232 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889130 (embedded) parts: FAILED AS KNOWN: 8318 requests, 10 faults, 0 new breaches, 28 known (P10: 28); caught 4 of 4 planted
- 38889127 (embedded) takeover: PASSED: 4260 requests, 22 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889123 (embedded) readings: FAILED AS KNOWN: 13766 requests, 18 faults, 0 new breaches, 63 known (P10: 63); caught 4 of 4 planted
- 38889131 (embedded) resumes: FAILED AS KNOWN: 13286 requests, 12 faults, 0 new breaches, 62 known (P10: 62); caught 4 of 4 planted
- 38889128 (embedded) cells: PASSED: 60607 requests, 24 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889132 (embedded) prunes: FAILED AS KNOWN: 15591 requests, 11 faults, 0 new breaches, 5 known (P65: 5); caught 3 of 3 planted
- 38889135 (embedded) splits: FAILED AS KNOWN: 9461 requests, 5 faults, 0 new breaches, 36 known (P10: 36); caught 5 of 5 planted
- 38889134 (embedded) renames: FAILED AS KNOWN: 13868 requests, 11 faults, 0 new breaches, 1 known (P10: 1); caught 5 of 5 planted
- 38889133 (embedded) undeletes: PASSED: 20446 requests, 19 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889136 (cluster) rejoins: PASSED: 10117 requests, 9 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889138 (cluster) addresses: PASSED: 13688 requests, 12 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889116 (embedded) upgrade: FAILED AS KNOWN: 4631 requests, 5 faults, 0 new breaches, 12 known (P10: 12); caught 3 of 3 planted
- 38889117 (embedded) mixed: FAILED AS KNOWN: 5278 requests, 6 faults, 0 new breaches, 49 known (P10: 49); caught 3 of 3 planted
- 38889139 (cluster) load: FAILED AS KNOWN: 42381 requests, 28 faults, 0 new breaches, 239 known (P10: 236, P27: 3); caught 13 of 13 planted
- 38889141 (cluster) members: PASSED: 21251 requests, 10 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889140 (cluster) power: FAILED AS KNOWN: 8795 requests, 8 faults, 0 new breaches, 3 known (P10: 3); caught 3 of 3 planted
- 38889142 (cluster) restores: PASSED: 4229 requests, 8 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889143 (cluster) damage: FAILED AS KNOWN: 15125 requests, 20 faults, 0 new breaches, 13 known (P10: 13); caught 3 of 3 planted
- 38889137 (cluster) regroups: FAILED AS KNOWN: 13941 requests, 25 faults, 0 new breaches, 7 known (P10: 7); caught 4 of 4 planted
- 38889145 (cluster) upgrade: FAILED AS KNOWN: 5934 requests, 11 faults, 0 new breaches, 19 known (P10: 19); caught 3 of 3 planted
- 38889144 (cluster) mistakes: PASSED: 1194 requests, 2 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889146 (cluster) mixed: FAILED AS KNOWN: 8101 requests, 12 faults, 0 new breaches, 62 known (P10: 62); caught 3 of 3 planted
- 38889147 (cluster) full: PASSED: 9363 requests, 10 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889148 (cluster) takeover: PASSED: 2329 requests, 17 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889150 (cluster) buckets: PASSED: 10059 requests, 19 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889149 (cluster) renames: FAILED AS KNOWN: 13110 requests, 12 faults, 0 new breaches, 2 known (P10: 2); caught 5 of 5 planted
- 38889152 (cluster) splits: FAILED AS KNOWN: 9489 requests, 5 faults, 0 new breaches, 34 known (P10: 34); caught 5 of 5 planted
- 38889151 (cluster) cuts: FAILED AS KNOWN: 11511 requests, 8 faults, 0 new breaches, 3 known (P10: 3); caught 3 of 3 planted
- 38889154 (cluster) undeletes: PASSED: 17360 requests, 17 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889158 (cluster) lies: FAILED AS KNOWN: 3486 requests, 3 faults, 0 new breaches, 8 known (P10: 8); caught 3 of 3 planted
- 38889155 (cluster) prunes: FAILED AS KNOWN: 11471 requests, 10 faults, 0 new breaches, 11 known (P65: 11); caught 3 of 3 planted
- 38889156 (cluster) names: FAILED AS KNOWN: 6615 requests, 12 faults, 0 new breaches, 65 known (P10: 65); caught 4 of 4 planted
- 38889157 (cluster) oddities: FAILED AS KNOWN: 9078 requests, 4 faults, 0 new breaches, 3 known (P10: 3); caught 4 of 4 planted
- 38889159 (cluster) rescues: FAILED AS KNOWN: 7991 requests, 5 faults, 0 new breaches, 9 known (P10: 9); caught 3 of 3 planted
- 38889161 (cluster) attacks: PASSED: 3123 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889164 (cluster) refusals: PASSED: 2111 requests, 1 faults, 0 new breaches, 0 known; caught 6 of 6 planted
- 38889160 (cluster) rights: FAILED AS KNOWN: 3692 requests, 7 faults, 0 new breaches, 2 known (P10: 2); caught 3 of 3 planted
- 38889162 (cluster) memory: PASSED: 6110 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889153 (cluster) markers: PASSED: 1617 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 38889167 (cluster) newcomers: FAILED AS KNOWN: 3416 requests, 5 faults, 0 new breaches, 34 known (P10: 3, P56: 31); caught 3 of 3 planted
- 38889165 (cluster) space: PASSED: 1780 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889163 (cluster) copies: FAILED AS KNOWN: 13837 requests, 12 faults, 0 new breaches, 56 known (P10: 56); caught 3 of 3 planted
- 38889168 (cluster) pushes: FAILED: 5441 requests, 7 faults, 1 new breaches (P25: 1), 18 known (P10: 18); caught 4 of 4 planted
- 38889169 (cluster) crowds: PASSED: 3866 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 38889170 (cluster) parts: FAILED AS KNOWN: 7779 requests, 10 faults, 0 new breaches, 35 known (P10: 35); caught 4 of 4 planted
- 38889166 (cluster) readings: FAILED AS KNOWN: 14326 requests, 18 faults, 0 new breaches, 70 known (P10: 70); caught 4 of 4 planted
- 38889171 (cluster) resumes: FAILED AS KNOWN: 5041 requests, 6 faults, 0 new breaches, 25 known (P10: 25); caught 4 of 4 planted
- 52771303 (cluster) regroups: FAILED AS KNOWN: 13585 requests, 25 faults, 0 new breaches, 4 known (P10: 4); caught 4 of 4 planted
- 52771304 (embedded) load: FAILED AS KNOWN: 72985 requests, 23 faults, 0 new breaches, 744 known (P10: 733, P27: 11); caught 13 of 13 planted
- 52771302 (cluster) load: FAILED AS KNOWN: 51588 requests, 33 faults, 0 new breaches, 372 known (P10: 372); caught 13 of 13 planted
- 52771307 (embedded) buckets: PASSED: 18300 requests, 13 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 52771305 (embedded) takeover: PASSED: 5104 requests, 21 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 52771306 (embedded) renames: PASSED: 15614 requests, 11 faults, 0 new breaches, 0 known; caught 5 of 5 planted
- 52771310 (embedded) mixed: FAILED AS KNOWN: 5336 requests, 6 faults, 0 new breaches, 51 known (P10: 51); caught 3 of 3 planted
- 52771309 (embedded) names: FAILED AS KNOWN: 5798 requests, 14 faults, 0 new breaches, 56 known (P10: 56); caught 4 of 4 planted
- 52771311 (embedded) restores: PASSED: 4447 requests, 9 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 52771308 (embedded) undeletes: PASSED: 21599 requests, 19 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 52771312 (embedded) rescues: FAILED AS KNOWN: 8639 requests, 5 faults, 0 new breaches, 9 known (P10: 9); caught 3 of 3 planted

### Leads that were not followed

- Copying may borrow 64 MiB from a full etcd group, which passes etcd's own quota if the group's is under 256 MiB.
- A repeated prune may skip a file whose bytes another repository has purged.
- A commit to a bucket may starve while an S3 client keeps overwriting one of its keys.
- An upload that is listed as unused, and then committed and superseded, is still purged.
- Before a freeze, `Expires: 0` was dropped, and a batch deletion with one invalid key got a 503.
- After a restore, ListParts showed parts that had been collected, and the completion got a 503.
- One restore named three files as lost, and `check` then passed. Two random runs left an object or two after everything was collected.
- One blocked file kept `undelete --purged-within` from bringing back any of 130.
- Most waivers go by name, so a repository that is renamed onto that name may inherit them.
- One random series of renames and restores ended in `went-backwards`, and two did not end in 150 s.

## 98f69ffb, after the last fix

The recorder made 42 runs of 38 acts, 7 of them on the cluster: 19 passed, 23 failed on known breaches alone, and 0 on anything else.
234 of 249 reproductions held. Upgrades from f4b1c68b passed on both stores; those from 020d30f were not run again.

- 42454404 (embedded) lies: FAILED AS KNOWN: 2658 requests, 2 faults, 0 new breaches, 3 known (P10: 3); caught 3 of 3 planted
- 42454402 (embedded) names: FAILED AS KNOWN: 5420 requests, 11 faults, 0 new breaches, 47 known (P10: 47); caught 4 of 4 planted
- 42454403 (embedded) oddities: FAILED AS KNOWN: 10776 requests, 4 faults, 0 new breaches, 6 known (P10: 6); caught 4 of 4 planted
- 42454406 (embedded) rights: FAILED AS KNOWN: 3622 requests, 7 faults, 0 new breaches, 2 known (P10: 2); caught 3 of 3 planted
- 42454405 (embedded) rescues: FAILED AS KNOWN: 8215 requests, 5 faults, 0 new breaches, 9 known (P10: 9); caught 3 of 3 planted
- 42454407 (embedded) damage: FAILED AS KNOWN: 3531 requests, 9 faults, 0 new breaches, 3 known (P10: 3); caught 3 of 3 planted
- 42454411 (embedded) mistakes: PASSED: 954 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454409 (embedded) power: FAILED AS KNOWN: 6374 requests, 7 faults, 0 new breaches, 6 known (P10: 6); caught 3 of 3 planted
- 42454401 (embedded) load: FAILED AS KNOWN: 95458 requests, 24 faults, 0 new breaches, 941 known (P10: 938, P27: 3); caught 13 of 13 planted
- 42454408 (embedded) cuts: FAILED AS KNOWN: 9388 requests, 2 faults, 0 new breaches, 2 known (P10: 2); caught 2 of 2 planted
- 42454410 (embedded) restores: PASSED: 3853 requests, 8 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454413 (embedded) full: PASSED: 3327 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454414 (embedded) attacks: PASSED: 2791 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 42454412 (embedded) clones: PASSED: 1796 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454416 (embedded) upgrade: FAILED AS KNOWN: 4731 requests, 5 faults, 0 new breaches, 12 known (P10: 12); caught 3 of 3 planted
- 42454417 (embedded) mixed: FAILED AS KNOWN: 5345 requests, 6 faults, 0 new breaches, 47 known (P10: 47); caught 3 of 3 planted
- 42454420 (embedded) refusals: PASSED: 1977 requests, 1 faults, 0 new breaches, 0 known; caught 6 of 6 planted
- 42454418 (embedded) markers: PASSED: 1808 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 42454415 (embedded) memory: PASSED: 5706 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454421 (embedded) space: PASSED: 1689 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454424 (embedded) newcomers: FAILED AS KNOWN: 3314 requests, 5 faults, 0 new breaches, 35 known (P10: 3, P56: 32); caught 3 of 3 planted
- 42454422 (embedded) members: PASSED: 31519 requests, 10 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454426 (embedded) pushes: FAILED AS KNOWN: 4517 requests, 6 faults, 0 new breaches, 14 known (P10: 14); caught 4 of 4 planted
- 42454419 (embedded) copies: FAILED AS KNOWN: 12289 requests, 12 faults, 0 new breaches, 53 known (P10: 53); caught 3 of 3 planted
- 42454425 (embedded) buckets: PASSED: 18323 requests, 12 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 42454429 (embedded) crowds: PASSED: 2942 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454427 (embedded) takeover: PASSED: 3795 requests, 16 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 42454430 (embedded) parts: FAILED AS KNOWN: 9346 requests, 10 faults, 0 new breaches, 29 known (P10: 29); caught 4 of 4 planted
- 42454423 (embedded) readings: FAILED AS KNOWN: 15606 requests, 18 faults, 0 new breaches, 69 known (P10: 69); caught 4 of 4 planted
- 42454432 (embedded) prunes: FAILED AS KNOWN: 16163 requests, 11 faults, 0 new breaches, 5 known (P65: 5); caught 3 of 3 planted
- 42454434 (embedded) renames: FAILED AS KNOWN: 15431 requests, 11 faults, 0 new breaches, 1 known (P10: 1); caught 5 of 5 planted
- 42454435 (embedded) splits: FAILED AS KNOWN: 9784 requests, 5 faults, 0 new breaches, 22 known (P10: 22); caught 5 of 5 planted
- 42454433 (embedded) undeletes: PASSED: 21947 requests, 19 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 42454436 (cluster) rejoins: PASSED: 12699 requests, 9 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454431 (embedded) resumes: FAILED AS KNOWN: 3602 requests, 5 faults, 0 new breaches, 18 known (P10: 18); caught 4 of 4 planted
- 42454438 (cluster) addresses: PASSED: 17924 requests, 12 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454428 (embedded) cells: PASSED: 46913 requests, 25 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 42454437 (cluster) regroups: FAILED AS KNOWN: 15313 requests, 25 faults, 0 new breaches, 5 known (P10: 5); caught 4 of 4 planted
- 42454441 (cluster) members: PASSED: 29673 requests, 10 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 42454440 (cluster) power: FAILED AS KNOWN: 10649 requests, 8 faults, 0 new breaches, 7 known (P10: 7); caught 3 of 3 planted
- 42454442 (cluster) restores: PASSED: 4399 requests, 8 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 42454439 (cluster) load: FAILED AS KNOWN: 68785 requests, 32 faults, 0 new breaches, 640 known (P10: 632, P27: 8); caught 13 of 13 planted

## 48e8caa4 to 99a73c9c, after the rules on restores, removals, roles and the hub's trial

The recorder made 42 runs of 34 acts, all on the embedded store, with debug builds on a busy machine: 18 passed,
21 failed on known breaches alone, and 3 on something else. No act ran on the cluster.

| Run | What failed | Cause |
|---|---|---|
| 61730101 `restores` | The judge crashed, and then counted 87 reads of at least 100. | The act. Its new planted answer had no digest, and a restore that repeats removals leaves fewer files. It now has four more owners, who remove nothing. |
| 61730306 `splits` | `verify` said that the migration was paused. | The act and the guide. A split is a restore, and so pauses. Both now resume. |
| 61730201 `load` | A resume by huggingface_hub 0.36 got a 412, though its path had not changed during the download. | Its gateway was killed. That release drops its cookies when it resumes, and the path had had other content, so [the refusal is as documented](../docs/reference/api.md). A request without cookies gets the same from 0ec98d25. The judge knows this breach only of curl and wget, and was left as it is. |

With one of two cells destroyed, some purges in `cells` took 6 s, where the others took 1 s. That was not traced.

On 48e8caa4:

- 61730101 restores: FAILED: the judge crashed; once mended, 4352 requests, 9 faults, 0 new breaches, 0 known; caught 4 of 4 planted; did too little
- 61730102 rights: PASSED: 3820 requests, 7 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 61730103 prunes: PASSED: 15084 requests, 11 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 61730104 takeover: PASSED: 4909 requests, 20 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 61730105 undeletes: PASSED: 20502 requests, 19 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 61730106 renames: PASSED: 14633 requests, 11 faults, 0 new breaches, 0 known; caught 5 of 5 planted
- 61730107 pushes: FAILED AS KNOWN: 4192 requests, 6 faults, 0 new breaches, 14 known (P10: 14); caught 4 of 4 planted
- 61730108 markers: PASSED: 1722 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 61730109 oddities: FAILED AS KNOWN: 9809 requests, 4 faults, 0 new breaches, 4 known (P10: 4); caught 4 of 4 planted
- 61730110 lies: FAILED AS KNOWN: 3217 requests, 4 faults, 0 new breaches, 3 known (P10: 3); caught 3 of 3 planted
- 61730111 rescues: FAILED AS KNOWN: 8052 requests, 5 faults, 0 new breaches, 9 known (P10: 9); caught 3 of 3 planted
- 61730112 names: FAILED AS KNOWN: 5986 requests, 12 faults, 0 new breaches, 58 known (P10: 58); caught 4 of 4 planted

On d62a5c17:

- 61730301 upgrade (from 0ec98d25): FAILED AS KNOWN: 4599 requests, 5 faults, 0 new breaches, 7 known (P10: 7); caught 3 of 3 planted
- 61730401 pushes: FAILED AS KNOWN: 7101 requests, 6 faults, 0 new breaches, 16 known (P10: 16); caught 4 of 4 planted
- 61730302 mixed (from 0ec98d25): FAILED AS KNOWN: 5409 requests, 6 faults, 0 new breaches, 51 known (P10: 51); caught 3 of 3 planted
- 61730402 memory: PASSED: 6788 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 61730303 parts: FAILED AS KNOWN: 8276 requests, 10 faults, 0 new breaches, 25 known (P10: 25); caught 4 of 4 planted
- 61730403 attacks: PASSED: 2528 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 61730304 full: PASSED: 3350 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 61730305 newcomers: FAILED AS KNOWN: 3261 requests, 5 faults, 0 new breaches, 32 known (P10: 2, P56: 30); caught 3 of 3 planted
- 61730404 cuts: FAILED AS KNOWN: 8113 requests, 2 faults, 0 new breaches, 2 known (P10: 2); caught 2 of 2 planted
- 61730201 load: FAILED: 77047 requests, 21 faults, 1 new breaches (P10: 1), 758 known (P10: 758); caught 14 of 14 planted
- 61730405 clones: PASSED: 1701 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 61730306 splits: FAILED: 9050 requests, 5 faults, 1 new breaches (P29: 1), 26 known (P10: 26); caught 5 of 5 planted
- 61730202 restores: PASSED: 4504 requests, 8 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 61730406 space: PASSED: 1756 requests, 4 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 61730203 buckets: FAILED AS KNOWN: 18466 requests, 13 faults, 0 new breaches, 1 known (P10: 1); caught 4 of 4 planted
- 61730204 refusals: PASSED: 1887 requests, 1 faults, 0 new breaches, 0 known; caught 6 of 6 planted
- 61730501 splits: FAILED AS KNOWN: 9723 requests, 5 faults, 0 new breaches, 40 known (P10: 40); caught 5 of 5 planted
- 61730205 mistakes: PASSED: 881 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 61730206 damage: FAILED AS KNOWN: 3008 requests, 9 faults, 0 new breaches, 2 known (P10: 2); caught 3 of 3 planted
- 61730407 readings: FAILED AS KNOWN: 15027 requests, 18 faults, 0 new breaches, 67 known (P10: 67); caught 4 of 4 planted
- 61730307 resumes: FAILED AS KNOWN: 3279 requests, 5 faults, 0 new breaches, 13 known (P10: 13); caught 4 of 4 planted
- 61730502 load (with `--git`): FAILED AS KNOWN: 74398 requests, 23 faults, 0 new breaches, 932 known (P10: 932); caught 14 of 14 planted
- 61730601 power: FAILED AS KNOWN: 7826 requests, 7 faults, 0 new breaches, 4 known (P10: 4); caught 3 of 3 planted
- 61730602 copies: FAILED AS KNOWN: 10577 requests, 12 faults, 0 new breaches, 53 known (P10: 53); caught 3 of 3 planted
- 61730603 crowds: PASSED: 3129 requests, 1 faults, 0 new breaches, 0 known; caught 3 of 3 planted
- 61730604 cells: FAILED AS KNOWN: 47588 requests, 23 faults, 0 new breaches, 1 known (P10: 1); caught 4 of 4 planted

On 99a73c9c:

- 61730701 restores: PASSED: 4295 requests, 9 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 61730702 renames: FAILED AS KNOWN: 14771 requests, 11 faults, 0 new breaches, 1 known (P10: 1); caught 6 of 6 planted
- 61730703 markers: PASSED: 1726 requests, 1 faults, 0 new breaches, 0 known; caught 4 of 4 planted
- 61730704 prunes: PASSED: 15799 requests, 10 faults, 0 new breaches, 0 known; caught 3 of 3 planted

### Variants of the fixed bugs

The 19 scripts of losses, wrong answers, holes and freezes held on 48e8caa4. An upgrade from 0ec98d25 on the embedded store gave the same 629 answers
after the upgrade, after the migration, and from the old backup. Scripts then tried each rule through other interfaces, and with other features.
The recorder had passed over all of these:

| Found | State |
|---|---|
| After `migrate start`, every Xet upload by huggingface_hub 2.9 and 2.10 failed. They try a route that we lack, and go on after a 404, but the list of passed routes made that a 403. A regression. | Fixed in 8740a8d3 |
| After a squash, a deleted branch's commit still showed strangers the secret and the dropped log. | Fixed in d3809432 |
| A purge was forgotten if it came between two restores, and the second backup had the repository under another id. | Fixed in 99a73c9c |
| A cleanup took a file that had been committed since its listing, on a branch that was deleted before the switch. | Fixed in ae0e720e |
| A restore to before the first switch made the hub's own URL of a purged file work again. | Fixed in 97fad3be |
| If a hub answers the trial's impossible commit with a 500, one held `paths-info` makes and deletes about 80 scratch repositories in 30 s, and no waiver helps. On 0ec98d25 it was held too, and made none. | Open |
| From the first order to switch, a page gets a 410 if a key of its query merely has `sig` or `token` in it, as `/issues?assignee=0` has. A regression; `--legacy-passed-routes` is the way out. | Open |
| After two restores, a removal can be repeated although an upload or an undelete between them had undone it. The restore names it. | Open |

The forgotten purge and the last row came from random series of purges, uploads, deletions, undeletes and renames around restores. All 36 series with one restore held.
Of 26 series with three restores on 99a73c9c, none served a removed file, three removed too much, and one stopped to ask the operator.
The first oracle was wrong, and so were its first failures: it took what a restore had forgotten for removed.

Nothing was found in 19 odd shapes of git history, in listings and mixed writes in front of MinIO, in uploads in the hub's parts, in buckets that a host names, or in limits on roles that 0ec98d25 had recorded.
The stand-in hub failed on two of those shapes by itself, a commit without an author's name and a tree with a padded mode, so they show nothing.

## The suite on 99a73c9c

CI stopped at a long line of Python. Its tests then ran by themselves, 56 at once, at a load of up to 130. Four failed:

| Test | Cause | Change |
|---|---|---|
| `a_cell_is_added_and_then_avoided_while_it_stalls_on_the_cluster` | It counted a cell's spare room as packs. | It leaves those out, and passed. |
| `a_switch_and_then_a_purge_may_overtake_any_request` | It demanded a 4xx for a commit that the hub has made. | It takes the 503, only with a refusal's state, and passed. |
| `every_promise_is_kept_through_restores_on_the_cluster` | No switch happened. A restore now pauses the migration, and its operator never resumed. | It resumes, as the guide says. |
| `every_promise_is_kept_under_faults_on_the_cluster` | [Not traced](bugs/upload_gets_another_xet_hash.md). | None. |

## Own disks, git, and the rights after a switch

The tester was a model that had written none of the product's code. All builds were unoptimised, and the machine's 32 cores had a load of 20 to 150 from other work. So these runs say nothing of speed.
Every seed was new. [The design of the checks](own-disks-checks.md) has what they found.

### Torture

| Commit | Seed | Store and faults | Result |
|---|---|---|---|
| e0dd705f | 536710268 | Ceph: restores, kills and pauses | Passed |
| a39c8f07 | 397312679 | Disks: all faults that need no repair | **Failed.** [One server with a wrong key failed uploads](bugs/one_wrong_disk_key_stops_uploads.md), in 20 breaches of *served*. |
| 9bcb896d | 1000601941 | Disks: kills, pauses, and old, empty, rotten, cloned and lost disks | Passed |
| 9bcb896d | 1070230186 | Disks: old, cloned, swapped and lost disks, and five blackouts | Passed |
| 4884b762 | 283103429 | Disks: all | **Failed,** with no breach and no audit. A `disks give-up` took effect though the command failed, and was refused when repeated. It can be repeated now, and torture looks at the list. |
| 4884b762 | 145567299 | Disks: all | Passed |
| 624c39f5 | 182337139 | Disks: all | Passed |
| 624c39f5 | 198453532 | Disks: all | Stopped by hand, to relieve the machine |
| 1708c39a | 445519567 | Disks: all | Passed |
| 1708c39a | 484792425 | Disks: all | Passed |
| 1708c39a | 674064895 | Disks: all | Passed |
| 1708c39a | 908795119 | Disks: all | Passed |
| f8cdd1be | 1071131502 | Disks: a restore, kills, a pause and an empty disk | Passed |

### The recorder

*As known* means that its only breaches were ones that the documents own to. Most are purges that are refused until their repository switches.

| Commit | Seed | Store | Acts |
|---|---|---|---|
| 48efe8cb | 336703813 | Embedded | `damage` failed as known. |
| a39c8f07 | 537479940 | Disks | `space` passed. `damage` and `power` failed as known. **`restores` failed,** since a restore on disks was not yet built. |
| 9bcb896d | 228508213 | Disks | `losses`, `impostors` and `absentees` passed. |
| 9bcb896d | 821630214 | Disks | `locks` and `shortages` passed. **`pushes` failed:** deleting an absent ref was refused after the switch, where git accepts it. Fixed in 24d03dd5. |
| 4884b762 | 1042302110 | Disks | **`restores` was stopped by hand.** Uploads hung for 40 s and more after the first restore, because the act had not restarted the disk servers as the guide says. |
| 4884b762 | 619062307 | Disks | `restores` passed. |
| 624c39f5 | 151677005 | Disks | **`mistakes` failed** by the act's own fault: it copied etcd while disk servers wrote to it. `shortages` was stopped to relieve the machine. |
| 1708c39a | 260666651 | Embedded | `pushes`, with its exports, failed as known. |
| 1708c39a | 1032522095 | Disks | `mistakes` and `shortages` passed. `pushes` failed as known. On etcd groups that had gone back, `backup create` neither wrote nor refused within 30 s. |
| f8cdd1be | 846336575 | Disks | `members` passed. `load`, `rights` and `newcomers` failed as known. `load` had 50,656 requests and 34 faults. |

### The scripts of earlier bugs

On 48efe8cb, 269 of the 281 held. None of the other twelve showed a new loss, wrong answer or hole.

| Scripts | Why they did not hold |
|---|---|
| `llama_drops_the_token`, `ollama_cannot_pull` | Those programs were not on the path. |
| `dead_gateway_stale_cache`, `sha256_repository_stops_the_migration` | Both are known limits. |
| `retried_folder_upload_undoes_commit`, `undone_deletion_purges_later`, `merged_log_entry_is_missed` | They broke off, as was expected: the first in its control, and the others for want of `--bring-back`. |
| `restart_while_member_rejoins` | It broke off while it read `/proc`, and held in a second run. |
| `read_only_cell_stops_collection` | It counts a cell's eight objects of spare room as garbage. A listing of a second run showed no more packs than are wanted. |
| `config_passes_what_serve_refuses` | It clears `TESSERA_CREATE_STORE`, so its control cannot start. It holds with that variable. |
| `sorted_listing_reads_everything` | It was not yet fixed, and holds on e0dd705f. |
| `long_history_holds_readers` | On e0dd705f its resume is fixed. A rename still held a download for 3.2 s at 6,000 commits. |

The 98 scripts of losses and security ran again on f8cdd1be. All held but the two that need `--bring-back`.

### The upgrade, the rights, and a second reading

From 0ec98d25 to e0dd705f, and again to f8cdd1be, all 629 answers were the same at every stage, both embedded and in a rolling upgrade of a cluster. The 16 changes to the command line are in the changelog.

On 4884b762, a token that the hub silently limits to another repository got nothing from 29 kinds of request, git's among them. It tried before the sweep, after a restore of that moment, after the sweep, and without the hub.
Its owner's token was served by the 22 harmless ones, which shows that those were well formed. The seven that copy or destroy had no such control.

Two changes of tests from the last round were read a second time, and both were too lenient.

- The simulation's exception for a commit that crosses a switch matched a message. It now needs the 503's own error, a commit that the legacy hub has really made, and that nobody saw it take effect.
- Torture ignored a `migrate resume` that failed after a restore. That now fails the run.

### The whole suite

| Commit | Load | Result |
|---|---|---|
| d85800d1 | 30 to 160 | 2,849 of 2,856 passed. Five failures were the tests' own, or followed a change of behaviour. Two were older bugs that show by chance: [a reader that waits for a dead cell](bugs/reader_waits_for_a_dead_cell.md), and [a collection that loses its cap](bugs/dead_helpers_take_the_cap.md). |
| d1ca0ecb | 20 to 60 | All of `.ci/run` passed, with 2,874 tests. |
| 3bf09ecb | Only the suite | 2,878 of 2,879 passed. `every_bug_planted_in_own_disks_is_caught` met [a repair that does not end](bugs/volume_stays_unsettled.md), and the story on disks was taken out. |

## Zones, moves between S3 and disks, and teams on git

The tester was a model that had written none of the product's code. All builds were optimised, and the machine's 32 cores had a load of 45 to 160 from other work. Every seed was new.
No run lost a file or gave wrong bytes. The build *4e807f8a+* was that commit with 5ee4e5bc, a4c55021, bce3cdf1 and 8f3ec46b.

### What these runs found

| Finding | By | State |
|---|---|---|
| [Pushes by git never added up against a quota](bugs/git_pushes_escape_the_quota.md). | A script, and then `teams` | Fixed |
| One push of 200 empty commits grew the metadata by 54 MB, under a quota of 1 MB. | A script | A push may bring 64 MiB of commits and tags. No quota counts them. |
| [A drain ended while its disk still took acknowledged writes](bugs/drained_disk_takes_writes.md). | Counting copies at once after a drain | Fixed |
| [A disk that had turned read-only stayed up, and stopped repair](bugs/read_only_disk_stops_repair.md). | A script | Fixed |
| With three of five places silent, two could be given up with no warning. When they came back whole, the store still needed `--lost-cell`. | A script | That now takes `--lose-data`. |
| `gc run` said nothing for over a minute while a volume had no complete holder. | The same script | Open. It answers after a minute. |
| A wrong certificate showed only as a silent disk. | A script | The worker's log now has the cause. That was not tried again. |
| Purges got a 503 while disk servers turned TLS on, each as soon as the last was ready. Nodes keep the old address for some seconds. | `zones` | Open. The guide says to wait between servers. The act does not wait, so it fails whenever a purge meets that moment. |
| A restore said "2 of 1 cell(s)", when its backup had two copies and one cell had been retired since. | A script | Open |

The recorder's `losses` had drained a disk in every run, and had missed that drain. It counted only its twelve old files, and only after it had waited for a repair.
A check for new objects on the drained disk was tried, and passed on a build with the bug, so it was not kept. The script met the bug in 6 drains of 9, and in none of 9 on f1d5439f.
The scripts for the read-only disk and for giving up places held there too.

### The recorder's acts

| Commit | Seed | Store | Acts |
|---|---|---|---|
| 32aa5db5 | 553842407 | Embedded | **`teams` broke off** at its first line, by its own fault. |
| 32aa5db5 | 200337680 | Embedded | **`teams` failed** on the quota. |
| 32aa5db5 | 990429542 | Disks | `zones` passed. |
| 32aa5db5 | 365025565 | Disks | **`teams` failed** on the quota. `power` failed as known. `losses` passed. |
| 32aa5db5 | 184859640 | Disks | `impostors`, `shortages`, `restores` and `absentees` passed. |
| 4e807f8a+ | 7243886 | Disks | `rejoins` and `members` passed. `power` and `damage` failed as known. |
| 4e807f8a+ | 562056318 | Disks | `losses` passed, with that check of the drained disk. |
| f1d5439f | 903775372 | Disks | `teams` and `load` failed as known. `load` had 70,414 requests and 33 faults. **`zones` failed** on three purges while TLS was turned on, and then stuck by its own fault. It had destroyed a zone that still had two copies of one volume, and gave no disk up, as the guide asks. With no last reading, the judge listed 2,491 more breaches. |
| f1d5439f | 852414687 | Disks | **`zones` failed** on four such purges, and on nothing else. |
| f1d5439f | 468634718 | Embedded | `teams` and `prunes` passed. `pushes` and `parts` failed as known. |
| f1d5439f | 746734029 | Disks | `losses` passed, and `power` failed as known. |
| f1d5439f | 760987474 | Disks | `impostors` passed, and `damage` failed as known. |
| f1d5439f | 903217021 | Embedded | `resumes` failed as known. **`load` did too little,** with no new breach in 81,744 requests: no long copy was resumed. All three strikes at one were pauses, and none a kill. The cause was not traced further. |

No act ran on Ceph or on a later build than f1d5439f, and the upgrade from 0ec98d25 was not run.

### The earlier bugs' scripts, and git's

On f1d5439f, 31 of the 33 scripts of 0ec98d25's open bugs held. `sha256_repository_stops_the_migration` did not, and in `long_history_holds_readers` a rename held a download for 1.65 s at 6,000 commits. Both are known issues.
Git's acceptance script held in 69 checks of 69 with its export, and in 68 of 68 on the cluster. A first run broke off, because git-lfs was not on the path.

### What an operator and a user tried

These were scripts that followed the documents. They are not kept.

| Commit | What | Result |
|---|---|---|
| 32aa5db5 | A move from S3 to disks under load, with a node and a disk server killed in its middle, and the way back | No request failed. |
| 32aa5db5 | Restores with S3 beside disks; from before S3 was retired, with two machines lost too; and from before the disks were added | Every file was read. A purge and a revocation held. |
| 32aa5db5 | A file system that gave errors; copies that were removed, cut short or exchanged before a drain | No read failed. |
| 32aa5db5 | Full disks, then a lost machine, then purges | Uploads got a 507, reads went on, and the repair ended once there was room. `disks list` showed the old free space for a while. |
| 32aa5db5 | 31 losses of power on all disks, in the middle of drains | No file was lost. The copies that were counted after them led to the drain's bug. |
| 32aa5db5 | Steered downloads against a purge, a block, a deletion, a new incarnation, hiding and renames, through four gateways | None began after the acknowledgement, in 16 rounds. In four with a revocation or a removed member, the last began 0.7 s after it, within the promised two. |
| 32aa5db5 | Limited legacy tokens while a sweep was held up, against hiding, renames, duplicates and git | None got into a switched repository. While the hub failed one token's trials, that token could use a duplicate of a repository that the hub denies it. That follows from the rule for what is made in Tessera. |
| 32aa5db5 | Git against purges, blocks, squashes, duplicates, renames and rights | No purged, blocked or dropped byte was sent. |
| 32aa5db5 | `tessera push --delete` on a bucket, also while an S3 client overwrote a key | It deleted only what it named, and no overwrite was lost in 25 races. |
| 9da02403 | A disk whose reads hang, made of named pipes | Two reads of 240 took 0.5 s, and its drain took 32 s. |
| 9da02403 | TLS with no authority, a wrong one, a wrong name and a bad renewal, and a restore over TLS | No request failed. |
| 4e807f8a+ | Removals through gateways without the second key, and then a restore with no disk server restarted | Each was repeated. Such a gateway lifts a block, but says that a restore would bring it back, and it did. |
| 4e807f8a+ | Five random histories of 151 to 401 commits over a large tree, imported by git's trees | Each commit listed as on the hub. |
| 4e807f8a+ | 560 random changes to `.gitattributes` and its files, by the API and by git | Each fetch and clone passed git's check. |
| f1d5439f | `prune --uncommitted 0s` beside forced pushes, deleted branches, a squash, a duplicate and a bucket | It took only the uploads that no commit had named. |

The kernel had no device mapper, so no whole device was made to hang.

### Changed tests, read a second time

| Change | Verdict |
|---|---|
| Repair's schedules count their writes over all seeds (89a482c8). | The check for losses is the same. The total that it asks for rose from 200 to 500, but one seed with no writes would now pass. |
| `--branch absent` became `--branch refs/heads/absent` (db17c253). | As strict. A push now makes an absent branch, which has a test of its own. |
| The purge during a resolve has two tests (2c858263). | Stricter, since it holds both paths at a gate. |
| The story on disks collects once more if a pack is left. | Too lenient at first, since any leftover earned that. Now only a copy that landed later does. |
| A pruned file is a 404 (9259364f). | As strict, since the code `Pruned` is still required. |
| One holder reads a write back (5ee4e5bc). | The test keeps its old case, and adds two. |
| Reused chunks are fetched once (0e2c43fb). | The new test counts bytes and round trips, where the old one looked at the cache. |

## A search for failures by chance

These tests can pass once and fail the next time.

| Tests | What varies |
|---|---|
| The 13 that run torture | The seed and the timing, in every run |
| Property tests, in 19 files | The cases, in every run |
| The simulation's stories | Nothing for one commit. Their seeds are fixed, but any change to the product's calls deals the schedules anew. |
| Scenarios | The timing |

Torture ran with each test's options and new seeds, on 32aa5db5 and 6392d4eb, in release builds and in CI's. The machine's 32 cores had a load of 50 to 160.

| Faults | Runs | Failed |
|---|---|---|
| None | 6 | 0 |
| All, on the embedded store, on Ceph and on own disks | 12, 4 and 16 | 0 |
| All, during a bucket's takeover | 12 | 0 |
| Restores on the cluster | 5 | 0 |
| The operator's mistakes | 16 | 1: [the migration stayed paused](bugs/torture_left_the_migration_paused.md) |
| The same, after that fix | 12 | 0 |
| The hub's lies, its false trees, and an overload | 8, 6 and 12 | 0 |
| The hub's lies, with `--volatile-share 0.7 --deletions 5` | 12 | 3: [a doubt that could not be cleared](bugs/lost_role_outlives_its_repository.md) |
| The same, after that fix | 4 | 0 |
| Planted bugs, which must be caught | 5 | 0 |
| Later, on f1d5439f: all, on the embedded store, on Ceph and on own disks; and restores | 1, 2, 8 and 1 | 0 |

So few runs cannot rule out a failure in one run of twenty for any one row.

- The simulation ran 90,000 new schedules of 17 stories, and 3,000 of the story on own disks. None failed. One story was [close to its timeout](bugs/background_retries_slow_the_simulation.md).
- The whole suite passed 2,934 of 2,937 tests on f1d5439f. Each of the three failures followed a change, and none was by chance.
- The 69 newest scenarios ran four times each, and none failed.
- The property tests of `formats/tests`, `xet` and `chunking/tests` held for 5,000 cases each.

Three older leads were followed.

| Lead | Result |
|---|---|
| `went-backwards` after renames and restores | **Not reproduced.** 370 random series of up to 30 steps all switched with the hub's refs and every commit. The steps were renames on either side, commits, branches, tags, backups and restores, and in 140 series also kills, collections and deletions of the repository. |
| An object or two left after everything was collected | One of those series left one. A backup that is taken during a pack's write holds its intent, which keeps the object for ten minutes. Holding a write at its gate during the backup gave the same leftover, and `--upload-timeout 0s` freed it. The guide now says so. |
| Copying may pass etcd's own quota | True by reading. etcd gets a quarter more than the group's quota, and copying may borrow 64 MiB, so it takes a quota under 256 MiB. The default is 8 GiB, and the guide now asks for 1 GiB. The code is unchanged. |
| Torture resumes the migration after an embedded restore (a30ec7d6). | Stricter, since switches now follow a restore. |
| The story on disks collects if a repair waits for the trash (00c64fe9). | Wider than its cause, since no copy had to be rotten. Its author then added that condition. |
| The simulation's tests count as hung after twenty minutes (b7563161). | Their seeds and checks are the same. |

## The suite and the upgrade on 8f904d20

The whole suite passed once, with 2,945 tests. Torture's 14 tests then passed twice more with fresh seeds, and 104 tests of the simulation, own disks, the laboratory, etcd's guard, readings and peers once more.
The upgrade from `0ec98d25` gave the same 629 answers at each of its steps, both embedded and rolling. These were debug builds. The recorder last ran on `f1d5439f`.

The recorder then ran nine acts side by side on that code, at a load of about 78. `teams`, `losses`, `impostors`, `absentees`, `locks` and `shortages` passed, and embedded `load` had only known breaches. **Two failed, each on one 503 that nothing excuses,** and both were traced afterwards ([`load`](bugs/missed_commit_meets_a_deletion.md), [`zones`](bugs/purge_fails_while_places_move.md)).
With those fixes, on d2dc79ac, one run of each with its seed had no new breach. A seed does not repeat the timing, so the tests on those pages are the better evidence.

| Act | Seed | The request |
|---|---|---|
| `load`, on own disks | 963470957 | A commit raced its repository's switch and deletion, and was told that its outcome is unknown. |
| `zones` | 502995306 | A purge took effect unlogged, while disk servers restarted in turn. |

Three checks that had been eased are as they were: the fuzz test's fresh seeds, which then [found a bug](bugs/short_list_of_places.md); ten minutes for a simulation's test, of which the longest takes under three; and 35 s for `measure lost-machine`, where 65 had diluted the fault.
