# The users' commands take a secret as a flag (open)

**How it showed.** The documents promise that no secret is a flag, but `tessera ls --token SECRET` works, and other users of the machine can see it.

**Found by.** A comparison of the documents with the program.

**Cause.** The rule was applied to nodes and the operator's commands only.

**Fix.** None. To remove the flag would break programs that follow 0.2's documents, and `TESSERA_TOKEN` does the same.

**Test.** The script of this name, in `lab/scenarios/known-issues/`.

**Cost.** None.
