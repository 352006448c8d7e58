# A repository without a `main` could never be exported

**Found by.** A test of exports, with real processes.

**How it showed.** Every export to a hub that had to create it failed, even with `--force`.

**Cause.** The hub made a `main`, and refused to let a push delete its default branch.

**Fix.** A default branch that has only the server's own first commit is left alone. `verify` does not take it for something that we lack.

**Test.** `a_repository_without_a_main_is_exported_again_and_again`.
