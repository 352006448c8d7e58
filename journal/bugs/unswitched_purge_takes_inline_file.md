# Before the switch, purging an unused object took an inline file of the same bytes

**How it showed.** A small file moved from LFS to a new path, where it went inline. Its owner purged the object, and the inline file vanished. On
either side of the switch, the same could happen to a commit that raced the purge.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Only the catalog was searched for [such twins](purge_of_old_object_takes_live_file.md), and nothing tied that search to the purge's
transaction.

**Fix.** The legacy hub's branches are searched too, reading only inline files that are as long as the object (`hub/src/twins.rs`). Every commit that
adds an inline file rewrites a record for its size, and the purge is made on condition of its version. A forwarded commit can do that only after it has landed.
So it then looks for tombstones, and brings back a twin whose purge cannot have seen it.

**Test.** `an_object_that_looks_unused_is_not_purged_while_a_branch_has_it_inline`, now on both sides of the switch, and
`an_inline_commit_that_races_the_purge_of_an_unused_twin_keeps_its_file`.

**Cost.** Before the switch, the purge of an object of up to 10 MiB lists every branch on the hub, can get a 409, and writes nothing while the hub is
down. A purge [searches again](inline_commits_starve_purge.md) if a commit that may have a twin overtakes it. An inline commit writes up to 32 more records, and
a forwarded one makes one more read. None of this was measured.
