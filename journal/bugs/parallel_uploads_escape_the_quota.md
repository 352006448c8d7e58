# Uploads that ran at once escaped the quota

**How it showed.** With commits to 48 repositories at once, an account stored 12 MB under a quota of 8, and could then store more.

**Found by.** The review of 89b5310.

**Cause.** Each file reported itself to the quota's record. The reports conflicted, most were given up after two seconds, and
their bytes were forgotten. So were those of a file whose sender hung up while its root was being made.

**Fix.** The estimate now errs only upwards. Bytes leave a node's ledger only when the record has them. A node makes one report at
a time, on a task of its own. Room counts as used from the moment that a root's transaction is sent, unless that is known to have
failed.

**Test.** `bytes_whose_report_keeps_losing_to_others_are_not_forgotten` and
`a_file_counts_although_its_sender_left_while_its_root_was_made`.

**Cost.** None that is known. It was not measured.
