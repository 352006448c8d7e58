# A duplicate published a branch that had existed only while its source was private

**How it showed.** During her own duplicate, an owner hid the source, committed a secret to a new branch, purged another file, deleted that branch and showed the source again.
The copy was public, and had the secret.

**Found by.** A tester who attacked the fix of [`settings_starve_a_duplicate`](settings_starve_a_duplicate.md).

**Cause.** That fix read the source's visibility only at the start and the end, while a purge has the refs read again in between.

**Fix.** That fix was undone. Its successor makes a copy private after any change of the source's record.

**Test.** `no_change_of_visibility_starves_a_duplicate_of_one_who_may_read_it_hidden` demands a private copy of a source that is public at both ends.

**Cost.** None.
