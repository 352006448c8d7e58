# A user escaped her quota by purging each hash first

**How it showed.** She purged the hash of each file before she committed it inline, and stored 80 MB under a quota of 10.

**Found by.** The review of 89b5310.

**Cause.** An inline file with a tombstone counted as one that comes back, and its draft gave its room back once it was known to
fit.

**Fix.** It came with that of [the commit that was applied in two steps](commit_of_purged_inline_is_half_applied.md): such files
now keep their room.

**Test.** `a_file_whose_hash_was_purged_first_takes_room_like_any_other`.

**Cost.** None.
