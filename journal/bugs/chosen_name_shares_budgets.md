# A chosen name shared another account's budgets

**How it showed.** With two names whose SHA-256s begin with the same six bytes. While one held its share of `upload_disk`, the other was refused any. Matching a given name takes
about 2^48 hashes, which is hours on a graphics card. No file or right was exposed, and [a quota was not shared](chosen_name_shares_a_quota.md).

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A node divided `upload_disk`, hashing, deduplication's tables and the allowance for copies by the 48 bits of the owner's name that a repository's id holds.

**Fix.** They go by the whole name. The catalog passes it to the store whenever it looks a repository up or makes an id, as it does to admit an upload. Only a repository
that has dropped out of that memory since is charged by its id.

**Test.** `a_name_that_was_chosen_to_match_anothers_takes_none_of_its_share_of_the_disk`.

**Cost.** Each node remembers the owners of up to 100,000 repositories. No more is read.
