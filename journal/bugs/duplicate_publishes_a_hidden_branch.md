# A duplicate published a branch that had existed only while its source was private

**How it showed.** During her own duplicate, an owner hid the source, committed a secret to a new branch, purged another file, deleted that branch and showed the source again.
The copy was public, and had the secret.

**Found by.** A tester who attacked the fix of [`settings_starve_a_duplicate`](settings_starve_a_duplicate.md).

**Cause.** That fix read the source's visibility only at the start and the end, while a purge has the refs read again in between.

**Fix.** That fix was undone.

**Test.** None, since the code is gone. The tester's script holds without it.

**Cost.** The first bug is open again.
