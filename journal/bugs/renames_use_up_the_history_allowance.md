# Renames use up the allowance for history

**Found by.** A test of the promises, with real processes.

**How it showed.** Three renames of a repository at 60% of the allowance stopped every commit of its account, until the next collection.

**Cause.** A rename leaves its old incarnation's records until then, and those count as a deleted repository's.

**Fix.** None. The manual now says that renames are charged, and what frees that.

**Test.** The script of this name, which is expected to fail.

**Options, of which none was built.** An account has one number for its history, so whatever stops renames stops commits first. Not to count renamed copies would let one account fill the metadata by renames.
A second number would end it, at the cost of a new record. So would a count of those copies at each rename, which reads the account's whole history.
