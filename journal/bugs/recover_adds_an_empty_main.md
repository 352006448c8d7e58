# A recovered repository gained an empty `main`

**How it showed.** A shadowed repository had only the branch `master`. After `migrate recover` its copy also had `main`, so a client that named no revision saw no files, where the hub had given a 404.

**Found by.** A tester of the operator's tools.

**Cause.** The copy is made as an ordinary repository, and its unused `main` was replaced only if the hub had one.

**Fix.** When the copy is first filled, that branch is removed if the hub does not list it, another is the default, and nobody has committed to it (`migration/src/shadowed.rs`).

**Test.** `a_recovered_repository_gains_no_main` in `lab/scenarios/tests/migration/default_branch.rs`.

**Cost.** None.
