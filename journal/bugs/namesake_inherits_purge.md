# A repository inherited the purges of the one whose name it took

**How it showed.** An owner purged a file from `prod`, renamed it, and renamed `staging` to `prod`. If `staging` was a clone, or had been made in
the same second, it lost the file, and `verify` passed.

**Found by.** The review of 89b5310.

**Cause.** A newcomer was taken for the old repository under a false `_id` if it had *either* its time of creation *or* its head commit.

**Fix.** It must have both, and the hub must not list the old one under another name. That is [the rule](purge_in_namesake_destroys_renamed.md)
that a purge itself follows. The listing tells apart even a clone that was made in the same second.

**Test.** `a_clone_that_takes_a_name_inherits_no_purge`.

**Cost.** Up to one request and a listing of the owner's repositories, once, for a newcomer with the same time of creation. This was not measured.
