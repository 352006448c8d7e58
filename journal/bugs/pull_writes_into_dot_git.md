# A pull overwrote `.git/config`

**How it showed.** A repository that was imported from the legacy hub listed `.git/config`. A pull into a clone replaced that file, whose
settings name commands that Git runs.

**Found by.** The review of 89b5310.

**Cause.** Gateways refuse the name in a new commit, but the client checked only for `..`, and trusted any server with the rest.

**Fix.** A pull refuses, before it writes anything, a path with a part that any common disk takes for `.git`.

**Test.** `a_pull_writes_none_of_gits_own_files`, and `no_spelling_of_gits_folder_passes`.

**Cost.** Such a repository can be pulled only by naming its other paths.
