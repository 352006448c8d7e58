# No token was tried on a copy that was paused just after its import

**How it showed.** A token worked in one repository only. Its owner made another, private one with only small files, and the migration was paused as soon as that was imported.
The hub lost it, and it was salvaged. The token read it.

**Found by.** An attack on the fix of [`salvage_widens_token`](salvage_widens_token.md).

**Cause.** Tokens were tried on a copy that had large files to fetch, was parked, or began its switch. A pause, an obstacle or a crash ended the job before the last two.

**Fix.** They are tried before the copy gets its first refs, so it does not matter how its job ends. A token that arrived during that import used to wait for the worker's record of
its progress, and was missed if the worker died just after the refs. Now the worker marks the copy before it reads the tokens, and a token looks for that mark after it is recorded.
So one of the two always sees the other.

**Test.** `a_limit_outlasts_the_salvage_of_a_copy_whose_worker_got_no_further` and `a_limit_outlasts_the_salvage_of_a_copy_whose_worker_died_just_after_its_refs`.

**Cost.** A repository that switches in the job that imports it costs the hub one more request for each of its owner's tokens, and two more reads of their records. The mark is one more
write for each repository, and a new token reads it for each of its owners' that has not switched. None of this was measured.
