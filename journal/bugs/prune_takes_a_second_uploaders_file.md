# A prune took a second uploader's file

**Found by.** A review of an earlier fix, confirmed with real processes.

**How it showed.** Two clients were told that an old file was there. The first committed it and replaced it, a prune ran, and the second one's commit got a 400.

**Cause.** A file had one record of its last upload, and any commit that added it ended the wait.

**Fix.** From format level six on, a skipped upload within a day of an earlier one gets a second record, whose day no commit ends. The first record is written on condition of its version, so two at once cannot both take it.

**Test.** `one_clients_commit_does_not_end_the_wait_of_anothers_upload`. `prune.pml` already lets no commit end a wait during a prune, and has no rule for earlier ones.

**Rejected.** To keep every file for a day after it is uploaded again would be simpler, but a single client could not prune what it has just put back and replaced. A count of uploads cannot tell a retry from another client either.

**Cost.** One more read in a batch that skips a file. A client that asks twice keeps that file from prunes for a day.

**What is left.** If the file is new or purged, the first upload is a real one, and the first commit still ends the wait of both (`known_issue_a_prune_takes_a_new_or_purged_file_from_its_second_uploader`). [Our fix for that was undone](prune_spares_all_of_upload_large_folder_for_a_day.md).
