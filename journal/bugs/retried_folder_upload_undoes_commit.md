# The library's retry of a folder's upload undid a later commit

**How it showed.** Ada's commit landed, and its reply was lost. Bob corrected her file. A second later huggingface_hub sent her commit again, and her older version was back.

**Found by.** The review of 89b5310.

**Cause.** The retry and a deliberate second upload have the same body, and no id.

**What failed.** Only the deliberate one asks preupload anew, so preupload set a cookie that named the branch's head, and only newer commits counted as an earlier try. That guess erred both ways.
Another upload by the same process replaced the cookie, and the retry then undid the correction. An upload of exactly 256 files, a late reply to another thread, or a proxy that drops cookies
made it [refuse honest commits](honest_request_is_refused_once.md). Each of those had got a special case, and one a record in the metadata.

**Fix.** The cookie and that record are gone. From a release after 1.8, a commit gets a 412 if one of the last 15 minutes has the same title, and had all that this one would now put back (`hub/src/idempotency.rs`).
The parts into which the library splits a failed commit are caught too. If the branch still has all its files, the answer is the branch's head, and no second commit is made.
A commit that names a parent cannot land twice, and is exempt. So is one with the title that `upload_file` or `delete_file` gives, since those calls never send it again.

It is a refusal, and not the first try's success, because a wrong guess then loses nothing. The history is the only record, so it works through any gateway, and on either side of a switch.

At first a commit was compared once. That missed a first try which was still on its way, or which a stale replica did not show. Now it lands only on a head that it has been compared with
(`refuse_repeat`), on both sides of the switch. That is done inside its turn on the branch, so it loses no place in the queue, and only the commits since the last comparison are read.

In a bucket, each step of a commit is compared anew, and depends on its keys as they were just before (`on_no_repeat` in `hub/src/key_repeats.rs`, `models/key_retry.pml`).
To depend on the head would let one busy S3 writer starve it. If a later step is refused, the answer is a 503, and the next try gets the 412. A first try may have broken off between steps, so there one key that is put back is enough.

At first only 200 commits were searched. After the switch, a full search now goes on to 5,000 if the index of paths has all of the commit's files (`a_second_try_undoes_no_correction_after_200_commits`).
That costs a commit on so busy a branch one more read. One of old files alone also reads each commit of those 15 minutes that its node has not met. A deletion cannot be told from a new one so cheaply.

A client that slept for over 15 minutes between its tries was not caught. The search now goes back to the commit's own preupload, if its cookie shows that (`a_retry_after_a_night_undoes_no_correction_but_a_repeat_on_purpose_does`).
So a long upload also reads the commits that were made during it. To let each refusal renew the window would not have helped, since that client is refused nothing while it sleeps.

**What remains.** The comparison misses a first try that is further back: 200 commits before the switch, or for deletions alone, and 15 minutes [where there is no such cookie](repeat_on_purpose_is_refused.md). `parent_commit` is safe from that.

**Test.** `a_retried_upload_never_undoes_a_later_commit`, `nor_does_it_if_its_process_has_begun_another_upload` and `a_repeat_that_has_lost_its_cookies_is_told_to_name_a_parent_or_another_title` in
`lab/scenarios/tests/clients/repeats.rs`. `lab/scenarios/tests/migration/second_tries.rs` has the late first try, and `a_first_try_that_lands_late_undoes_no_later_write` has it in a bucket.

**Cost.** Whoever uploads A, B and A again under one title within 15 minutes is refused, and told to give another title or a parent, [unless its preupload excuses it](repeat_on_purpose_is_refused.md). Preupload no longer reads the branch's head.
Each commit reads the log of the last 15 minutes, and one path in each commit there that has its title. Before the switch, those are requests to the legacy hub, and while its log fails,
such a commit gets a 503 after two minutes. The cookie used to spare that. Not measured.
