# One odd file name refused `migrate start` for everyone

**How it showed.** The first repository in the hub's listing had a file named `.#notes.txt`, and `migrate start` said that the hub was a
plain LFS server.

**Found by.** The review of 89b5310.

**Cause.** The routes were tried on one file of one repository, and our own refusal to ask for it was taken for the hub's.

**Fix.** A file that [cannot be asked for](dot_hash_file_never_switches.md) is not chosen. If a repository is refused, the next is tried,
and one that passes is enough.

**Test.** `one_file_that_cannot_be_read_does_not_refuse_the_start`, in `lab/scenarios/tests/migration/odd_paths.rs`.

**Cost.** A hub that really lacks a route is asked about eight repositories before it is refused.
