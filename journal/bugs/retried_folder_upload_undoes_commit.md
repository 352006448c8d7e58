# The library's retry of a folder's upload undid a later commit

**How it showed.** Ada's commit landed, and its reply was lost. Bob corrected her file. A second later huggingface_hub sent her commit again, and her older version was back.

**Found by.** The review of 89b5310.

**Cause.** The retry and a deliberate second upload have the same body, and no id. But they differ in what comes before: only the deliberate one asks preupload anew.

**Fix.** For releases after 1.8, preupload sets a cookie that names the branch's head (`gateway/src/compat/commit_retries.rs`). A commit gets a 412 if a newer commit than that has
the same title, and had what this one would now put back (`hub/src/idempotency.rs`). The parts into which the library splits a failed commit are caught too. If the branch still has all its files, the
answer is the branch's head, and no second commit is made. A gateway that has died can cost the library its cookies, so a commit with none is compared with those of the last 15 minutes.

It is a refusal, and not the first try's success, because a wrong guess then loses nothing. The history is the only record, so it works through any gateway, and on either side of a switch.

At first a commit was compared once. That missed a first try which was still on its way, or which a stale replica did not show. Now it lands only on a head that it has been compared with
(`refuse_repeat`), on both sides of the switch. That is done inside its turn on the branch, so it loses no place in the queue, and only the commits since the last comparison are read.

In a bucket, each step of a commit is compared anew, and depends on its keys as they were just before (`on_no_repeat` in `hub/src/key_repeats.rs`, `models/key_retry.pml`).
To depend on the head would let one busy S3 writer starve it. If a later step is refused, the answer is a 503, and the next try gets the 412.

**What remains.** The comparison misses
a first try that is over 200 commits back, one whose cookie another upload of the same process has replaced, and a commit that only deletes and has lost its cookies. `parent_commit` is safe from all of these.

**Test.** `a_retried_upload_never_undoes_a_later_commit`, `a_retried_upload_that_nobody_overtook_is_made_once` and `the_same_commit_can_be_made_again_on_purpose` in
`lab/scenarios/tests/clients/repeats.rs`. `nor_does_it_if_its_process_has_begun_another_upload` is expected to fail. `lab/scenarios/tests/migration/second_tries.rs` has the late first try,
and `a_first_try_that_lands_late_undoes_no_later_write` has it in a bucket.

**Cost.** A new 412, and up to 16 cookies. Preupload reads the branch's head, and a commit reads it again, with its own paths and, if the branch has moved, a page of history. A few
[honest commits are refused once](honest_request_is_refused_once.md). So is a deletion that another process has made under the same title since this one last wrote.
A commit that others overtake also reads the newest commits in its turn, and one path in each that has its title. Each step in a bucket makes up to four more reads. Not measured.
