# An outage of the hub's downloads made sound repositories look blocked

**How it showed.** Suspected by reading: while the hub's downloads answered 503 and its API worked, their files were reported as bad, and
`migrate wait` would end with "all that is left is blocked".

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A file that kept failing was taken for lost unless the hub's API failed too.

**Fix.** A 502, 503 or 504 is a passing fault. `migrate status` names the file, and such failures never add up to a block. A 500 still
counts against the file.

**Test.** `no_file_is_called_bad_while_the_hubs_downloads_are_unavailable`.

**Cost.** If a hub answers 503 for one file for ever, `migrate wait` ends only at its `--timeout`.

**It came back in part** with the waiver `missing-file`, which finds a file by the hash in its problem. So that a file which gets a 503 for ever
can be given up, every outage named its file with the hash. The test failed, and rightly: in an outage of the whole batch API, the status invited
an operator to give up a sound file for good. Naming no hash in any outage would leave no way past such a file, and a path may stand for several. So a worker now asks the batch API about a file that
nobody has. If that fails too, only the path is named, and a file that was already given up does not spend its last try. An outage of the hub's bucket alone
still cannot be told from one bad file. The test is `a_file_that_is_not_served_can_be_given_up_unless_the_hub_offers_none`.
That test found a second fault: a small file that only ever got a 503 could not be given up at all. The waiver looked for it among the strands, which are made later.
It now takes the hash from the problem itself.
