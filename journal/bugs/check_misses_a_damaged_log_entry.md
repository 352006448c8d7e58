# `check` misses a damaged entry of a log (open)

**How it showed.** The only copy of a logged revocation was overwritten with zeros. `check --read-data` exited with 0.

**Found by.** Reading, and then a script.

**Cause.** A check reads files, and nothing under `markers/`.

**Fix.** Open, with no attempt.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
