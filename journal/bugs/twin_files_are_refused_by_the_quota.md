# A push of two equal files was refused although it fitted

**How it showed.** A folder that held the same 6 MB twice could never be pushed under a quota of 10 MB.

**Found by.** The review of 89b5310.

**Cause.** An announcement has sizes but no hashes, and counted both. Past that, each of two uploads of one file took room of its
own.

**Fix.** Files of one size are taken to be the same until their hashes are known. Room belongs to a file, and is shared by all who
reserve it. Before a refusal the roots are read again, in case a twin has arrived meanwhile.

**Test.** `a_file_that_is_sent_twice_at_once_needs_room_once`.

**Cost.** A chunk client whose different files have one size, and do not all fit, is refused only after it has sent them.
