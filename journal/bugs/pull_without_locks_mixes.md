# Two pulls on a disk without locks called a mixture verified

**How it showed.** `flock` failed, as it does on Lustre without its option. Two pulls of different commits wrote to one partial file, and
the first said that it was verified.

**Found by.** The review of 89b5310.

**Cause.** The client went on without a lock, and hashed bytes as it wrote them, not afterwards.

**Fix.** Without a lock that can be trusted, a pull writes only to a file that it has created itself. It removes the partial file that it
finds, and copies it into a new one of the same name. Before it gives its file the final name, it makes sure that the file is its own. No
lock on a network file system is trusted, since those can be mounted so that a lock succeeds for one machine alone. That part was not tried
on such a disk.

**Test.** `without_locks_a_second_pull_resumes_from_the_first_and_shares_no_file_with_it`.

**Cost.** On those disks, resuming copies the partial file and needs room for it twice meanwhile, and each file is synced once. This was not
timed.
