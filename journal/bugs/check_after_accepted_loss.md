# `check` exited with 0 after a loss, while a lost file read 404

**How it showed.** After `etcd accept-loss` and `backup take-over`, `check` reported no damage. The runbook said that it names the files
that must be uploaded again. An embedded store that was taken over on an old disk did the same.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The commit, its path and its root were all among the lost writes, so what remained was a sound, older store. Nothing recorded
that there had been a loss.

**Fix.** `accept-loss` now records it, and so does the takeover of an embedded store whose cells have witnessed commits that it lacks. Until
`backup release`, a check reports the loss, counts and lists the packs that no record knows, and exits with 6. It cannot name the files: packs
name no repository or path, and a small file leaves nothing at all. After any other takeover or a restore, where the operator has chosen
the records to go on with, a check only says that later writes were not checked.

**Test.** `the_only_group_of_a_store_goes_back_while_no_node_runs_and_the_loss_is_accepted`, which used to expect the 0,
`an_embedded_store_with_objects_in_s3_refuses_to_start_from_an_old_disk` and `a_check_after_a_takeover_says_that_it_cannot_see_lost_writes`.

**Cost.** One new record, and two fields in the report, `may_lack_writes` and `lost_writes`. While a loss is recorded, a check lists every
cell. That was not timed.
