# Bugs

Every bug that was found after its code had landed: what it was, how it was found, the fix, and the
test that would now fail without it. Add new ones at the end.

| What was wrong | Found by | Fix | Test |
|---|---|---|---|
| Nodes announced their presence in a table named `node`, which was already the name of the table of the trees' nodes. | The torture run | Presence has a table of its own (ffbc4bd). | `torture` |
| A commit to a repository that was deleted under it got a 404 without the code `RepoNotFound`, by which clients tell it from other 404s. | The torture run, as an unexplained refusal | It has the code (13a4bf8). | `a_commit_overtaken_by_deletion_says_that_the_repository_is_gone` |
| A revision of `..` and a tab climbed the path of a request to the legacy hub, because URL parsers drop tabs. | Review | Tabs no longer reach the URL (13a4bf8). | `no_path_or_revision_steers_the_operators_token_to_another_repository` |
| A forwarded commit that the switch had imported was applied anew if, before its gateway looked, the repository had been deleted and made again. So a file of a deleted repository appeared in the new one. | The simulation | A commit is applied anew only to the incarnation that it was sent to. | `a_commit_that_the_switch_saw_is_not_applied_anew_to_a_later_incarnation` |
| A legacy repository with no commit answered 404 through a gateway, and could never take a first commit after its switch. | A second legacy hub, written from the protocol's text alone ([review](review.md)) | `main` may begin with a commit that has no parent. | `a_repository_with_no_commit_takes_its_first_before_or_after_the_switch` |
| With every repository switched and the legacy hub off, but `verify` not run, listings and requests with an unknown token hung. | The same hub | They give it three seconds, and then do without. | `a_hub_that_is_turned_off_unverified_holds_up_no_listing_and_no_stale_token` |
| A repository that a gateway had seen as public, and that was then made private on the legacy hub, became public again at its switch. | Review | The record follows the legacy hub's visibility, as well as its incarnation. | `a_repository_made_private_behind_our_back_before_the_start_stays_private` |
| A file that was stored inline and also named as a large one could show a Xet hash that led nowhere, so only old clients could read it. | Review | An inline root goes by its SHA-256, and a root that is kept gets an alias for its own hash. | `a_purged_file_that_comes_back_inline_can_be_read_by_both_protocols`, `an_inline_file_sent_again_in_other_chunks_is_found_by_the_hash_that_it_shows` |
| Ranges of a legacy file were still relayed after a worker had seen it fail its hash. | Review | The worker leaves a mark, and gateways refuse. | `no_range_is_relayed_of_a_file_that_is_known_to_fail_its_hash` |
| A read-only legacy token could purge at once, and write after the switch. | The second legacy hub | If `whoami` gives the token's role, it is kept. A hub that does not say still leaves this open. | `a_token_that_the_legacy_hub_calls_read_only_gains_no_right_to_write` |
| `tessera pull` of a damaged file tried for 56 s, and then exited with the code for "try again". | Trying the commands by hand | The gateway names damage in `X-Error-Code`, and the client believes it. | `a_pull_of_a_damaged_file_exits_with_the_code_for_damage` |
| **`migrate verify` read files back through the node's cache.** With our only copy deleted from the disk, it said that the legacy hub could be turned off. | Deleting a pack by hand, after a pull | It reads through a handle with empty caches, and copies a lost large file again. | `verify_is_not_fooled_by_a_cache_and_copies_a_lost_file_again` |
| With a full disk, the last frame of `/v2/shards` told the client not to try again, while every other route said 507, which clients retry. | The torture run | The frame says `retryable`. | `a_frame_invites_another_try_only_if_the_shard_was_not_at_fault` |
| Each upload kept 36 MiB for as long as its sender liked, so 76 slow ones from two accounts stopped all other uploads and the migration. | `measure slow-uploads` | Nobody waits for memory that a sender can keep ([writing](writing.md)). | `an_upload_passes_any_number_of_stalled_ones_and_still_fills_its_pack` |
| A gateway cut short a legacy file that failed its hash, and then gave the rest to a client that resumed, as wget does by itself. | Review | The gateway leaves the same mark as a worker, and a whole read that passes removes it. | `a_download_that_failed_its_hash_cannot_be_resumed_until_the_file_is_mended` |
| `cluster start`, called straight after `kill -9`, took the dying etcd for a live one and started nothing. | Trying the contract as an outsider | A process that it did not launch is watched for a second first. | None |
| Two clusters with different `TMPDIR`s could take the same ports. | Two benchmarks at once | The locks lie in one place. | None |
| The documents said that a download URL ends when its file is purged. A gateway that had just resolved the file went on serving it: 79 of 2,801 tries. | The torture run on 30 machines | The documents state the bound that the code keeps: a second, on other nodes. | `torture` demands that bound |
| A node that stopped cleanly could exit before SQLite had emptied its log (2 stops in 48). There a flipped bit reads as a torn write, and acknowledged commits vanish without an error. | `a_flipped_bit_in_the_metadata_is_not_believed` failed once | Closing waits for the writer's thread. After a crash the log remains, and so does that risk until the next start. | `a_closed_database_leaves_nothing_in_its_log` |
| **With an ordinary user's token as `TESSERA_LEGACY_TOKEN`, `verify` passed without other people's private repositories.** | The second legacy hub | `verify` asks for leave to upload to each repository, which an operator always gets. Gateways also try each user's token on one of their private repositories, and record it if the operator's cannot see that. | `verify_fails_if_the_operators_token_may_not_write_to_a_public_repository`, `verify_fails_if_a_user_sees_more_than_the_operator_until_that_is_put_right` |
| A read-only legacy token could still write if `whoami` did not give its role. | The same | Before a token is adopted, it asks for leave to upload to its holder's repositories. | `a_read_only_token_gains_no_right_to_write_though_whoami_hides_its_role` |
| **A gateway that was cut off, or failed, made `huggingface_hub` return an older file from its cache.** | The fault runs' longest waits | It is redirected before its ten seconds are up, and gets no error that it would swallow ([stale caches](stale-caches.md)). | The three tests of `clients/stale.rs` |
| **After a crash, a flipped bit in SQLite's log dropped acknowledged commits silently.** | Left over from the clean stop, above | The number of commits is kept in the database and in a file beside it, which is synced ten times a second and by no commit. If the file is ahead, the node refuses to start and leaves the log alone. Scanning the log could not have told a damaged last commit from a torn one. | `a_flipped_bit_in_the_log_of_a_crashed_process_is_refused_and_destroys_nothing` |
| **`migrate verify` could pass without looking at a repository.** A worker still listing for an abandoned round queued its job under the same key as the new round's, and the verdict went to the old round. In the test it compared nothing, and said that the legacy hub could be turned off. | Review: what if this write lands late? | A job's key holds its round. | `a_stalled_round_of_verify_hides_no_repository_from_the_next` |
| A worker that found another's seal went on importing with that seal's version, which `import.pml` does not allow. It could move `main` to a commit whose large file was not copied yet, after the sealer had checked. The file then read as absent. | Review, with the model beside the code | A worker that finds a seal starts again. | `a_worker_imports_nothing_under_the_seal_of_another` |
| `tessera check` says to upload a damaged file again, but `tessera push` of it said "Up to date" and left it damaged: it did not state a file that the branch already had. | Review, by following the advice | It states every file. | `pushing_a_damaged_file_again_heals_it_though_there_is_nothing_to_commit` |
| A purge was acknowledged up to a second before other nodes stopped serving its URLs. | The torture run on 30 machines, above | The purge waits that second, so downloads still need not ask. | `no_node_serves_a_signed_url_once_its_purge_is_acknowledged` |
| A node whose metadata always took over 100 ms never noticed a purge, because it gave up each check. | Reading the code for that fix | The check goes on in the background. | None |
| Someone who had left an organisation could still name its chunks in files of their own. | Review | Grants belong to a token together with its organisations. | `whoever_leaves_an_organisation_can_no_longer_name_its_chunks` |
| A range of a damaged legacy file was relayed unless someone had read it whole. | Review | A node checks a file of up to 10 MiB whole before its first range. Larger ones remain open. | `no_range_is_relayed_of_a_small_file_whose_damage_nobody_has_seen` |
| `migrate wait` waited for ever on a blocked repository. | Review | It fails, and names the files, once every job that is left has failed nine times. Passing faults count only up to six, so an outage does not end it. | `wait_gives_up_on_blocked_repositories_and_mending_them_leaves_no_mark` |
| The marks of legacy files that failed their hash were never deleted. | Review | They go when their repository switches or is deleted. | The same |
| Each worker of a new store wrote the scrub's record in every partition, and each partition's scrub began by reading all of them. | 48 idle nodes made 600 to 1,000 commits a second | One record stands for all that have none, and the search stops at the first that is due. | `a_new_store_writes_one_record_and_a_due_scrub_does_not_ask_every_partition` |
| **An upload could deduplicate against damage that nobody had found.** It was acknowledged, and then read as an error. | Review | It reads back what it reuses: always on a directory, and on S3 by a setting ([unseen damage](unseen-damage.md)). | `an_upload_that_inspects_inherits_no_unseen_damage_and_reports_it`, `no_upload_is_acknowledged_on_the_strength_of_damage_that_a_cache_hides` |
| While a proxy answered 502 for a legacy hub that was down, healthy files were reported as lost. Their jobs were put off for up to ten minutes, and in the end `migrate wait` failed. | Review: our outages were refused connections | A file is blamed only if the hub still answers for its repository. | `no_file_is_blamed_while_a_proxy_answers_for_the_legacy_hub` |
| A field was added in the middle of the migration's record, so old and new nodes could not share a store, and a new one called the old record damaged. | Review, and the first torture run with two releases ([upgrades](upgrades.md)) | The field is last, and a record may now grow at its end. | `releases_that_differ_by_fields_at_the_end_read_each_others_records` |
| Like files that a user sent at once were each stored almost whole: 2.4 times the space. | Review | Within a node they share packs as those are stored ([deduplication](deduplication.md)). | `like_files_that_arrive_together_are_stored_once` |
| With no fault at all, a new branch that landed on the legacy hub just after the switch had listed got a 503, which `huggingface_hub` does not retry. | The torture run without faults, once, on a busy machine | Gateways note forwarded writes other than commits, and a worker that has sealed waits up to 10 s for those. | `a_switch_waits_for_a_new_branch_that_is_on_its_way` |
| With several cells under load, slow writes were given up and sent again, which made them slower. | Eight cells on 128 machines | Patience follows a write's size, and the slowest of late ([scaling](scaling.md)). That lessened it, but did not end it. | `a_busy_cell_gets_less_and_is_not_given_up_while_all_are_as_slow` |
| A copy into a repository that was deleted under it got 403, as for an ended ticket, and not 404. | The torture run: once in 200,000 operations | It got a 404, which was wrong too, since the copy had been made. Now it is acknowledged (below). | `a_copy_that_was_seen_before_its_repository_was_deleted_is_acknowledged` |
| A commit whose repository was deleted and cleared under it was told that its file had not been uploaded. | The torture run on 30 machines: once in 1.7 million operations | It looks at the repository again before it blames a file. | `a_deletion_may_overtake_any_request` |
| A download batch offered a purged file while its repository was being deleted. The URL served nothing. | The torture run on 30 machines, seed 9410: once in 935,000 operations | The file was being uploaded again. It had its root, and was then refused by the check that follows its copy to the legacy hub. A write that has taken effect is now acknowledged ([overtaken requests](overtaken.md)). | `a_deletion_may_overtake_any_request` |
| With no fault, a new tag got a 503 that blamed a switch. There was none: the tag had landed, and its repository had been deleted and made again, born switched. | The torture run without faults, on a slow disk | A forwarded write is acknowledged if the incarnation that it was sent to has been deleted since. | `a_new_incarnation_may_overtake_any_request` |
| While a deleted repository was being cleared, reads could give empty lists, a missing file or a 500. A list of repositories could show one name twice. | Racing every request against a deletion, at every call | What a request misses is believed only if its repository is alive afterwards. | The same, and the rest of `overtaking.rs` |
| Two creations of one name, on either side of `migrate start`, could both happen: one got a 503, and left an orphan on the legacy hub. | Reading the code for the tag's 503 | A repository is born switched only after the creations that are on their way. | `a_switch_may_overtake_any_request` |
| A new branch or tag that was deleted again before the switch listed it, or the reverse, got a 503 with no fault. So could one that was noted just after a broken seal was made again. | Review | A note is written only while unsealed. If it still stands once the write has landed, that is acknowledged at once. | `a_switch_may_overtake_a_write_that_has_been_undone_since` for the first; none for the second |
| Where a sync took 40 ms, busy repositories did not switch in five minutes. | A planted bug went unnoticed, because no switch came in time | Imported commits share transactions, and processes take turns at SQLite ([slow disks](slow-disks.md)). | The torture runs with `--outlast-switches`, on a slow disk only |
| `import-tokens` let every token write, even one that a gateway knew to be read-only. | Review | It takes `--read-only`, and a token whose rights are not known keeps those that it had. | `importing_a_token_that_only_reads_gives_it_no_right_to_write` |
| Both programs crashed before `main` under a preloaded library. | The torture run, seed 9504: it makes clocks jump with libfaketime | They had replaced `malloc`, and the library freed memory before the allocator was ready. They no longer do. | Every torture run with faults |
| A commit that had been read got a 404: its gateway was frozen while its branch was deleted and its repository switched. | The torture run, seed 9611: once in 1.5 million operations | It was taken for a commit that the switch missed. The gateway now asks whether the legacy branch still has it ([overtaken requests](overtaken.md#a-branch-that-is-deleted)). | `a_commit_that_went_with_its_branch_is_neither_refused_nor_made_again` |
| **`migrate verify` could say that the hub can be turned off, and miss a repository.** It scanned the copies that are set aside, and later the catalog. A hub that showed the repository before the first scan, and denied it before the second, hid it from both. | The simulation's story `lies`, after another change had moved its schedules | The last scan reads each tombstone together with its copy that is set aside. | `a_repository_that_is_set_aside_while_verify_adds_up_fails_it` |
| A node that was frozen through a restore woke and acknowledged an upload, which the restored store lacked. | The torture run, seeds 2918151869 and 2662892367: two of a dozen runs with the operator's mistakes | The node looked for a takeover before it sent a status, but `/v2/shards` acknowledges later, in its body. It now also looks before each piece of a streamed answer to a write. | `a_streamed_answer_does_not_acknowledge_an_upload_that_a_restore_overtook` |
| Repositories went on switching after `migrate pause`, for as long as their switches had been waiting for a turn with the legacy hub. | Review | The orders are read again once the turn has come. | `a_switch_that_is_called_off_while_it_waits_for_its_turn_is_not_made` |
