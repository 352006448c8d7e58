# Bugs that were said to have no fix

## Those of 0.4

This is a model's classification of every loss, wrong answer and hole in [the known issues](../docs/known-issues.md). It rests on reading, and on the tests that it names. The rule for an argument is [below](#an-earlier-review).
The tables are as they were written. Many entries [have been fixed or tried since](older-bugs.md).

### With a fix left to try

None of these fixes has been tried, except the last. Each test is expected to fail, and its name begins with `known_issue_`.

| Entry | To try | Test |
|---|---|---|
| A folder's retry undoes a commit, if its first try is over 200 commits back | [Built since](bugs/retried_folder_upload_undoes_commit.md), for switched repositories. | None |
| A stale replica skips a copy, if a tag has the branch's name | Confirm the branch's head too, and hold the request until both agree. | `a_stale_head_is_believed_if_a_tag_has_its_branchs_name` |
| Two creations of a tag get a 503, and it shows the wrong message | Show none after two offers, and take the words from git where the hub has it. | `a_tag_shows_the_words_of_a_creation_that_failed` |
| A purged file returns after a restore and a second undelete | Let a restore put tombstones in a deleted repository. | `a_second_undelete_brings_back_a_purged_file` |
| A place that has lost writes hides an entry | After a restart, count its absences only once it has been compared, unless all have restarted. | `a_place_that_has_lost_a_write_unseen_hides_it_from_a_node` |
| The notes of blocks and revocations have no checksum | Add one, at a new format level. Only a label can be wrong. | `a_check_misses_a_flipped_bit_in_the_note_of_a_block` |
| A URL that is signed in its path outlives its file | Refuse those of any type, unless the operator lists the route. Avatars and scripts would then need listing. | `a_url_that_is_signed_in_its_path_outlives_a_deletion_if_it_gives_json` |
| A block misses an inline file in git's SHA-256 format | Hash a passed file before its end is sent, and search that repository's history as the others' is. | `a_block_misses_an_inline_file_in_the_sha256_format` |
| A restore undoes a squash | Log squashes. | None |
| A restore repeats a purge that was undone | Copy a tombstone with its date, and carry undoings by the hub's `_id`. | None |
| A purge in a salvaged repository is not repeated in the hub's original | Log the original's `_id` with it. | None |
| A file that was purged and uploaded again stays hidden in a renamed copy | Let the upload end the purge in the index, and not only in the copies that exist. | None |
| A purge by an inline file's hash deletes it | Refuse it as never listed, and give such files another way to be purged. | None |
| A file that is first listed in a full store counts as never shown | Record that listing in the reserve. | None |
| A purged file with an unreadable manifest loses one interval of its grace | Keep all that is condemned while such remains exist. | None |
| An undelete misses a token whose trial an earlier release had under way | Treat all of the owner's legacy tokens as untried there. | None |
| `verify` misses a direct write after a copy in doubt, or by the clocks of 0.2 and 0.3 | Name all such keys, and ask the operator. | None |
| The legacy hub is tried only once | Try it again before each switch. That narrows the gap and does not close it. | None |

### With none

| Entry | Why |
|---|---|
| `dead_gateway_stale_cache`, `file_system_read_mixes`, `large_folder_retry_undoes_commit`, `replaced_folder_loses_unchanged_file`, `unused_old_name_is_forgotten`, `old_name_denied_throughout` | The arguments below hold. |
| `reopened_file_is_cut_off`, `second_thread_misfiles`, `library_without_cookies_misfiles`, `huge_file_ranges_unverified` | Their fixes were tried. Their pages say what no server can see or wait for. |
| `rollback_without_a_trace`, `two_damaged_members_are_believed` | Every witness that can be asked gives the same answer as in a sound store. One more witness would move the limit by one fault. |
| `first_commit_deletes_a_folder`, `two_false_answers_delete_a_folder`, and the empty commit that stays | The hub's only condition is a parent, and its word is all that shows a folder. |
| `token_shown_once_is_forgotten` | To store every text that a stranger sends would let anybody fill the store. An inventory can state the token. |
| `a_shared_token_shares_its_listing` | A purge names neither its process nor its listing. |
| A key that the old server hides after a failed PUT; a direct write that repeats an ETag | The server answers exactly as it would if nothing had happened. |
| A ref of 64 hex digits; the message for a pruned commit | The library decides both by itself. No new ref can have such a name. |
| A host that names an absent bucket | It looks like any other name of the site. `--s3-domain` states the difference. |
| Deleting `/a` in a bucket that 0.2 took; a limit of 0.3 on a renamed member | Those releases did not record what would tell the cases apart, and a refusal would stop honest use. |
| A repository that is hidden directly on the hub | The hub tells nobody. Asking at each download would only shorten the delay. |
| The policies of a legacy bucket's key; a legacy token's rights in what is made here | Neither server states them, and there is nothing to try them on. |
| A copy of etcd at the store's addresses; a restore beside a running worker with three or four places | The copy is the original in every byte. Two such places need not meet if any two may be lost. |
| `--done-on-the-hub`, `--legacy-passed-routes` and a waiver of `unfit-hub` | They exist for what Tessera cannot see. |

## An earlier review

This is a model's review, by reading, of 313375d5. Nothing was built or run, so every fix below was untried then.
Each argument in [`bugs/`](bugs) was compared with the code. Those marked (†) rest on what a client, a hub or a disk shows: only their reasoning was checked, and their recordings were believed.

An argument holds if every fix would guess at a client's intent, risk another loss or wrong answer, or refuse ordinary use with no way out.
A price in speed or availability does not make it hold. Nor does it hold merely because two cases look alike, if both can be refused until a client lists again or the operator decides.

### The arguments

These have been tried since, and their pages have the outcome: `huge_file_ranges_unverified`, `token_after_loss_is_untried`, `name_without_id_changes_hands`, `renamed_member_with_a_new_token`,
`hashed_token_outlives_revocation`, `retried_folder_upload_undoes_commit`, `reopened_file_is_cut_off`, `restarted_gateway_hangs_xet` and `stale_replica_skips_a_copy`.
The patch for `second_thread_misfiles`, `library_without_cookies_misfiles` and `overwrite_refuses_library_download` was tried too, and [can have no guard](xet-on-branches.md#why-that-patch-can-have-no-guard).

Some arguments that the table accepts have since given way, wholly or in part. `default_branch_without_git` now blocks the switch, and an inventory can state the names of `unused_old_name_is_forgotten` and `old_name_denied_throughout`.
A token that is known only by its hash fails `verify`, and a retried upload is refused without any cookie. The table is as it was written.

Of 25, seven do not hold, eight hold in part, and ten hold. Paths are under `crates/`.

| Name | Holds | Why | Left to try |
|---|---|---|---|
| [`stale_replica_skips_a_copy`](bugs/stale_replica_skips_a_copy.md) | **No** | `has_left` in `hub-takeover/src/forward/preupload_check.rs` takes an error or a timeout for a confirmed head. That risks a write to keep a writer's `paths-info` available. | Done, as the page says. A hub that checks files before parents remains. |
| [`huge_file_ranges_unverified`](bugs/huge_file_ranges_unverified.md) | **No** | The page names the fix, which is to read the whole file first, and rejects it only for its time. | Bring the file's copy forward, and serve ranges only from that. Until then, hold or refuse them. A first footer can take half an hour, and one request can cause one whole copy. |
| [`token_after_loss_is_untried`](bugs/token_after_loss_is_untried.md) | **No** | The limit cannot be learnt, but need not be guessed: [salvages](grants-after-a-salvage.md) ask the operator. After a waiver of `denied`, `hub-takeover/src/rights/late_access_probes.rs` gives every later token the most that it could have. | Make such a repository need grants, as a salvaged one does. |
| [`name_without_id_changes_hands`](bugs/name_without_id_changes_hands.md) | **No** | A refusal would not reach everybody who replaces a token, but only owners whom neither an id nor a repository identifies. `hub-takeover/src/rights/name_conflicts.rs` takes that lack of evidence for the same holder. | Keep such a new token out of what was made in Tessera until `import-tokens --same-accounts`. |
| [`renamed_member_with_a_new_token`](bugs/renamed_member_with_a_new_token.md) | **No** | A renamed member does look like a new one. But that matters only in an organisation that has a limit on a name with no known id. | There, give a name that is first seen after the limit no more than that limit, until the operator states its role. |
| [`unshared_damage_hangs_xet`](bugs/unshared_damage_hangs_xet.md) | **No** | A full group still takes writes under `Reserve::open_to`. A gateway can also know that it may not have been told, since every answer shows that the group is full (`metadata/src/etcd/quota.rs`). | Write memos of damage on the overdraft, with a small allowance of their own. Or read fetches through while the group is full. |
| [`listing_cursor_needs_the_hub`](bugs/listing_cursor_needs_the_hub.md) | **No** | The page itself names an untried fix. A cursor already knows its place by its neighbours' ids (`hub-takeover/src/forward/list_cursor.rs`). | Have `verify` store the hub's order, and go on from that if the neighbours agree with it. It would spare only a clear refusal. |
| [`retried_folder_upload_undoes_commit`](bugs/retried_folder_upload_undoes_commit.md) | In part | It holds for a replaced cookie. But a late first try and a stale read are our own race: `effect_of` runs once, and a commit that then loses its branch lands on the new head without another comparison. | Let the commit land only on the head that it was compared with, and compare again whenever it loses, on both sides of the switch. |
| [`hashed_token_outlives_revocation`](bugs/hashed_token_outlives_revocation.md) | In part | It holds if the text was never kept. But the script's case is of our making: the key comes from the operator's token alone (`accounts/src/lib.rs`), so changing that loses texts that we have. | Accept the former token too, and encrypt the texts anew. Fail `verify`, where it now gives a note, while one cannot be read. |
| [`reopened_file_is_cut_off`](bugs/reopened_file_is_cut_off.md) | In part | It holds for lost cookies. But no cookie for each file is needed: one that names a listing's commit gives all its sizes. | Set that for each listed folder, and apply the present 412 of `gateway/src/compat/open_files.rs` to the size at that commit. It only refuses, until the next listing. |
| [`restarted_gateway_hangs_xet`](bugs/restarted_gateway_hangs_xet.md) | In part | It holds for a dead gateway. In an outage of the bucket or the hub, both errors are our own answers, and the metadata works. | Leave a memo when a hold runs out, and end the next with a 4xx, as `gateway/src/compat/xet_damage.rs` does. |
| [`second_thread_misfiles`](bugs/second_thread_misfiles.md) | In part | The two GETs are alike, but [a trial patch](xet-on-branches.md#what-remains) ended the bug up to 50 GB. One reason against it is speed. The other, partial files with holes, is sound, but only where Xet has already served those releases. | Apply that patch in stores that are founded with it. Upgraded stores would remain, and a cache that another hub's Xet has left with holes would be at risk, as it is with the legacy hub. |
| [`library_without_cookies_misfiles`](bugs/library_without_cookies_misfiles.md) | In part | The same. | The same. |
| [`overwrite_refuses_library_download`](bugs/overwrite_refuses_library_download.md) | In part | The same. It holds for 2.9 and later without hf_xet, where to serve the HEAD's version would be a guess. | The same. |
| [`rollback_without_a_trace`](bugs/rollback_without_a_trace.md) (†) | In part | Nothing brings the writes back. But the cells survive this fault, so a mark there would turn wrong answers into a stop. Only a fault that also took the cells back would escape it. | Write the group's position to a cell before each acknowledgement. Every commit would wait for the object store, and fail with it. |
| [`dead_gateway_stale_cache`](bugs/dead_gateway_stale_cache.md) | Yes | After a failed HEAD the library reads only its own cache. The one earlier reply that prevents that makes every download stale. | |
| [`file_system_read_mixes`](bugs/file_system_read_mixes.md) | Yes | A block names no version and no open file. After a new listing, reading on and opening anew send the same requests. | |
| [`large_folder_retry_undoes_commit`](bugs/large_folder_retry_undoes_commit.md) | Yes | The library queues the files again after any error, and gives every commit one title. A refusal never ends it, and a success would be a guess that can drop a write. | |
| [`replaced_folder_loses_unchanged_file`](bugs/replaced_folder_loses_unchanged_file.md) (†) | Yes | The copy never reaches a gateway, and what does is an honest deletion. | |
| [`unused_old_name_is_forgotten`](bugs/unused_old_name_is_forgotten.md) (†) | Yes | No route shows the name to someone who does not know it. | |
| [`old_name_denied_throughout`](bugs/old_name_denied_throughout.md) (†) | Yes | The hub answers as it does for a name that has ended, and keeping that would lead to the wrong repository. | |
| [`default_branch_without_git`](bugs/default_branch_without_git.md) (†) | Yes | Only a harmful write tells the two branches apart. Nothing is lost, and `tessera default-branch` corrects it. | |
| [`full_ceph_frees_nothing`](bugs/full_ceph_frees_nothing.md) (†) | Yes | Ceph holds deletions too, and S3 shows neither why nor how much room is left. | |
| [`honest_request_is_refused_once`](bugs/honest_request_is_refused_once.md) | Yes | Each request is the same as a harmful one, so to serve it would be a guess. | Nothing of its own. The 503 would go with `library_without_cookies_misfiles`. |
| [`direct_pushes_starve_a_commit`](bugs/direct_pushes_starve_a_commit.md) | Yes | The hub's only condition is the head, and a direct push takes no turn. Without the condition, a folder can be lost. | |

## Two changes to tests

### The recorder's act `addresses`

**It is as strict as its first version, 7dcd0b37, but weaker than the mended one.** Its faults and its minimums in `ledger.py` have not changed.

| Change | Verdict |
|---|---|
| 373e4e94 waits for 45 saves after each move | Stricter. The act breaks off unless they come within 120 s. |
| 40c7ec02 keeps three owners of four away from the frozen node | As strict. Fewer of their requests wait at that node when it wakes, but writes now go on during those moves, and all four use it again at once. |
| de426868 removes that wait, and its message does not say so | **Weaker.** The minimums are totals, so nothing demands that a write succeeds between one move and the next. |

The wait should be put back. Seed 931011 passed with it, and 932002 ran without it.

### The test of a backup that a rename overtakes

c550c07a replaced `a_backup_that_a_rename_overtakes_fails` with two tests. **They are stricter at format level three, but leave a gap below it.**

- `a_backup_that_renames_overtake_has_each_repository_under_its_new_name` stops at the same gate, makes 40 renames in place of one, collects, restores and reads every file. The old test restored nothing.
- `a_backup_under_renames_has_each_record_under_one_name` tries 300 schedules, some with renames that are half done.
- Below level three such a backup must still fail (`due_after` in `metadata/src/backup/renames.rs`), and no test was found that demands that any more. Nor was one found for the refusal after 16 rounds.
  The old test should return, on a store at level two.
  Both have since been added, in `crates/metadata/tests/backup.rs`.
