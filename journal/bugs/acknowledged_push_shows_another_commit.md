# An acknowledged push showed another commit

**Found by:** a test of git during a migration, with real processes.

**How it showed:** An owner pushed the true commit for which git had been given a twin. The push succeeded, and every ref still showed the twin.

**Cause:** A ref stands at the catalog's commit, and git is shown that commit's twin if it has one.

**Fix:** Such a push is refused, and the refusal says what works: one more commit on top puts the true history back. A twin is stored only while the commit has no objects of its own, so no race gets round the check.

**Test:** `a_push_is_refused_if_a_twin_would_hide_it_and_one_more_commit_puts_it_back` in `lab/scenarios/tests/migration/true_objects.rs`.

**Rejected:** preferring the true objects to the twin. A push to one branch would then rewrite every other ref at that commit, and a push of the twin would be hidden in turn.
