# Git's id was refused as a commit's parent

**Found by:** a test of git during a migration, with real processes.

**How it showed:** A commit whose `parentCommit` came from `git rev-parse` got a 412, although the branch had not moved.

**Cause:** The condition was compared with the catalog's id, and not with that of its twin.

**Fix:** If the digits do not match, they are compared with the twin's id too. The base of a `rebase` may be a twin's id as well. A commit that names the usual id reads nothing more.

**Test:** `a_twins_id_is_taken_as_a_commits_parent` in `lab/scenarios/tests/migration/true_objects.rs`.
