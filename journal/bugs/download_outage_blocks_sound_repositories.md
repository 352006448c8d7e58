# An outage of the hub's downloads made sound repositories look blocked

**How it showed.** Suspected by reading: while the hub's downloads answered 503 and its API worked, their files were reported as bad, and
`migrate wait` would end with "all that is left is blocked".

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A file that kept failing was taken for lost unless the hub's API failed too.

**Fix.** A 502, 503 or 504 is a passing fault. `migrate status` names the file, and such failures never add up to a block. A 500 still
counts against the file.

**Test.** `no_file_is_called_bad_while_the_hubs_downloads_are_unavailable`.

**Cost.** If a hub answers 503 for one file for ever, `migrate wait` ends only at its `--timeout`.
