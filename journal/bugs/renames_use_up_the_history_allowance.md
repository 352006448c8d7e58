# Renames used up the allowance for history

**Found by.** A test of our own fixes against the promises. Release 0.4 had no such limit.

**How it showed.** Three renames of a repository at 60% of the allowance refused every commit of its account until the next collection, even with all its repositories deleted.

**Cause.** The copy that a rename leaves counted as a deleted repository, and whatever those take beyond their own allowance counts against commits.

**Fix.** Those copies are counted apart, and refuse only further renames, once they and the history take three allowances. The refusal names the collection.

**Rejected.** To clear the old copy at once would pull it from under running downloads and backups.

**Test.** `what_renames_leave_behind_stops_only_further_renames`.

**Cost.** One more field in a quota's record.
