# A stale replica made the library leave out a copy, and report success

**How it showed.** Before the switch, `latest` had been a copy of `good`, and was then overwritten. The legacy hub's reads still showed the earlier commit.
huggingface_hub was asked to copy `good` to `latest` again. It sent no commit, and reported success.

**Found by.** An attack on the fix of [`stale_preupload_skips_a_commit`](stale_preupload_skips_a_commit.md).

**Cause.** The library compares a copy's source and destination by `paths-info`, whose `oid` [cannot be withheld](replaced_folder_loses_unchanged_file.md). The gateway passed on the replica's answer.

**Fix.** If a release from 0.24 on asks with a token that may write there, the gateway first looks up the revision's commit, and sends the hub
[a commit that it must refuse](stale_replica_undoes_early_write.md), with that parent (`hub/src/forwarded/preupload_check.rs`). Unless the hub objects to the parent, the paths are read at that commit.
Otherwise a head that [has moved meanwhile](busy_branch_starves_paths_info.md) is tried, and the fourth in a row is taken. Failing that, the head in the list of refs is tried, and then the request is held, and gets a 503 after two minutes.

**What remains.** The replica is still believed if that write fails or takes over five seconds, if the reads show [four different heads in a row](two_replicas_skip_a_copy.md), if the hub looks at a commit's files before its parent, or if the list of refs lacks the branch or has a tag of its name.
To refuse then would stop honest reads, which look the same. The script `stale_replica_skips_a_copy` shows the first.

**Test.** `the_library_does_not_compare_a_copy_at_a_commit_that_the_branch_has_left` and `the_library_is_told_of_paths_where_no_head_can_be_confirmed` in `lab/scenarios/tests/migration/commits.rs`.

**Cost.** Before the switch, such a `paths-info` takes three round trips to the hub in place of one, and one of them is a refused write. It takes up to five more while other commits land.
That includes a writer's `HfFileSystem`. Not measured.
