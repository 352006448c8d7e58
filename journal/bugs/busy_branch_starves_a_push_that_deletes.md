# One other writer to a branch made `tessera push --delete` fail

**Found by.** A test of our client.

**How it showed.** A run rotated its checkpoint while a logger committed ten times a second. The push lost ten races, and exited with 5.

**Cause.** No deletion [was rebased](../rebased-commits.md), so such a commit needed its exact parent.

**Fix.** A file's deletion is rebased like any other change. It alters its path, so a late copy is refused even if the file has been put back. A folder's is still refused, since it depends on paths that it does not name. An older gateway answers 400, and the push then names its parent alone.

**Test.** `a_commit_is_rebased_only_past_commits_to_other_paths`, on both sides of the switch, and `a_rebased_commit_follows_changes_of_other_keys_and_lands_once` in a bucket. The first had asked for a 400 for a deletion. It now asks that of a folder's, and a 412 if the file has changed.

**Cost.** None.
