# Tests could fail by chance, although the product was right

**How it showed.** Two scenarios failed with "Address already in use", and fourteen on a shared machine with "every port in
4000..20000 is taken". The other causes below were found by reading, and had not failed a run.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A port was tried by listening on it. A child that another thread was starting held a copy of that listener for a moment, and
the port's owner was then refused. A small program that did only this met it 74 times in 45,796. There are twenty blocks of ports for
clusters, and a test that found none gave up. Four scenarios gave a planted bug two seconds in which to do its harm. The test of the
simulation's replays ran on one thread, for up to half the time after which a test is ended as hung. One broken download of a tool
failed the whole run. So did a script of a known issue that printed bytes which are not text, or whose process group had gone when it
was to be killed.

**Fix.** A port is tried by binding it without listening, and a test waits for a block. The scenarios wait for the planted bug's harm, or
for the stalled worker's next job. The replays use the four threads that were set aside for them. A tool is fetched up to three times.
The runner of known issues tolerates both of those accidents.

**Test.** `a_probe_finds_a_listener_and_keeps_none_out`. The others have no test of their own.

**Cost.** None to the product. Where a scenario still gives a sound process two seconds, no planted bug now shows that this is enough.

**What is left.** A torture run needs a switch while clients are at work. A round that lacks one is followed by another on new repositories, since the first have all switched by then,
and each new set owes a further switch. After three rounds the run fails. With four times as many busy threads as cores, about one run in five needed a second round.

**A later one.** `a_holder_who_is_first_seen_after_the_loss_gets_it_only_on_the_operators_word` failed in 6 of 20 runs on a quick machine. Its
newcomer made a repository in the same second as the lost one, and the hub's dates are whole seconds, so it could pass for the older. Nobody can
register a freed name so soon. The test now lets that second pass, and its assertions are unchanged.

**And another.** `an_object_is_the_same_in_every_state` failed a run of CI with "our own copies were fetched". It read its counter just after it had let the import go on, and so could miss the first files.
With a pause of a second at that place it fails too. It now reads the counter before the migration starts, and expects the same number of bytes over that longer time.

`old_metadata_that_no_checkpoint_shows_deletes_no_newer_object` got the right refusal for another reason, once. It removes the checkpoint, but a checkpoint now leaves an imprint too, if its node lives long enough.
It and one other test now remove both.

A reading of the tests found two more that had not failed. One walked through a live node's markers while they were being replaced, and now looks only at packs.
The other took `one_copy_bytes` for a count of packs, although it now includes log entries.

`a_token_has_what_was_last_granted_to_it_with_the_hub_or_without` failed a run of CI, and then 5 of 87 runs on a busy machine. It took a read for proof that a new token had been examined, which happens afterwards.
If that ended after the salvage, the token counted as a newcomer's and blocked the switch, as it should. The test now waits for the examination.

**Looking for more.** We built a program in which a quarter of the places that spawn a task, chosen anew by each process, delay it by up to 2 s. 1,415 scenarios ran twice on it, on a starved machine.
Only five failed. One was that test, whose log confirmed the late examination. Two led to [a real bug](slow_import_loses_its_blocks.md).
`a_read_costs_the_hub_what_it_would_have_without_a_gateway` and `a_worker_keeps_to_the_rate_until_a_pull_takes_its_reading_to_the_end` failed once each, and are unchanged.
By reading, a node stood still for over a second in both, after which it asks the hub again or does without a claim. We did not prove that. CI now runs five scenarios for every eight cores, to make such stalls rarer.

`it_names_a_limit_which_also_outlasts_a_salvage` then failed by the same late examination, and now waits for it too. We held each node's first examinations for up to 3 s in three runs of 193 scenarios on rights, and no other failed.
