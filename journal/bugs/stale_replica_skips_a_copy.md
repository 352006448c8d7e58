# A stale replica made the library leave out a copy, and report success

**How it showed.** Before the switch, `latest` had been a copy of `good`, and was then overwritten. The legacy hub's reads still showed the earlier commit.
huggingface_hub was asked to copy `good` to `latest` again. It sent no commit, and reported success.

**Found by.** An attack on the fix of [`stale_preupload_skips_a_commit`](stale_preupload_skips_a_commit.md).

**Cause.** The library compares a copy's source and destination by `paths-info`, whose `oid` [cannot be withheld](replaced_folder_loses_unchanged_file.md). The gateway passed on the replica's answer.

**Fix.** If a release from 0.24 on asks with a token that may write there, the gateway first looks up the revision's commit, and sends the hub
[a commit that it must refuse](stale_replica_undoes_early_write.md), with that parent (`hub-takeover/src/forward/preupload_check.rs`). Unless the hub objects to the parent, the paths are read at that commit.
Otherwise the read takes a turn among the branch's commits, so that [a busy branch](busy_branch_starves_paths_info.md) stands still, and tries the heads that other routes show.
If the hub confirms none, or answers that write with an error or not at all, the request is held, and gets a 503 after two minutes.

At first an error, five seconds of silence or [a fourth head](two_replicas_skip_a_copy.md) counted as a confirmation. That kept the read available, and still lost the copy.

The replica was still believed if the hub looks at a commit's files before its parent. [A trial](../trying-the-hub.md) now finds such a hub, and the request is refused until the operator waives that.
It was also believed if the list of refs lacked the branch, or had a tag of its name. The hub's objection to the parent now counts as proof of the branch.

A name that is both a branch and a tag was believed if the commit that was shown was the tag's, or was neither's. Now any other commit means the branch. The tag's is believed only if the list has the branch elsewhere, and the hub then shows it again (`a_stale_head_is_not_believed_because_a_tag_has_its_branchs_name`).

**What remains.** The tag's commit is believed if the list lacks the branch, or if replicas with different lags take turns.

**Test.** `a_hub_that_fails_its_trial_is_sent_no_probe_and_is_believed_only_by_a_waiver`, and
`an_error_confirms_no_head_for_the_library`, `a_replica_that_keeps_moving_is_not_taken_for_a_busy_branch` and `the_library_does_not_compare_a_copy_at_a_commit_that_the_branch_has_left` in `lab/scenarios/tests/migration/commits.rs`.
Two older tests demanded an answer from an unconfirmed head. Their hubs cannot be told from a stale replica, so those demands stand as tests that are expected to fail: `known_issue_the_library_is_held_while_the_hub_disowns_every_head` and
`known_issue_the_library_is_held_while_the_hub_takes_no_commits`. The tests under the old names demand a fresh answer: on a branch whose file keeps changing, and when every route is stale and commits are down.

**Cost.** Before the switch, such a `paths-info` takes three round trips to the hub in place of one, and one of them is a refused write. On a busy branch it also waits for a turn, which a gateway's waiting reads share.
It is unavailable while the hub's route for commits is down, or while direct pushes leave no gap. That includes a writer's `HfFileSystem`, unless it names a commit or a tag. Not measured.
