# A `.gitignore` made a gateway drop the overwrite of a committed file

**How it showed.** A repository had `*.bin` in its `.gitignore`, and a committed `model.bin`. Through a gateway, `upload_file` of a new version reported success, and readers kept getting the old one.

**Found by.** A tester of the clients.

**Cause.** [`shouldIgnore`](ignored_secret_is_published.md) went by the rules alone.

**Fix.** As in git, no rule applies to a path at which the branch has a file (`hub/src/ignored.rs`). A new path that a rule names is still left out, even if the legacy hub would have taken it.

**Test.** `no_rule_applies_to_a_file_that_the_branch_has` in `lab/scenarios/tests/migration/ignored.rs`.

**Cost.** A preupload that names an ignored file reads the branch once more. Not measured. As in git, a committed placeholder for a secret is overwritten by the real one.
