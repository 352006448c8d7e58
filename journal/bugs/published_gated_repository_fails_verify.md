# `verify` could not pass once an owner had published her formerly gated repository

**How it showed.** The operator waived `gated`, so a repository switched as private. Its owner then made it public. `verify` failed as `gated` whatever was waived, and the waiver that it suggested hid the repository again.

**Found by.** A tester of the operator's tools.

**Cause.** Both were meant for a gated repository that had switched as public, and nothing recorded which kind this one was.

**Fix.** The switch of a gated repository records that it became private (`Progress::was_private`). `verify` and the waiver leave such a repository as its owner has set it.
That field is also set if the repository was private when it was copied, so `verify` does not report a gate that is put on the hub after its owner has published such a repository.

**Test.** `an_owner_may_publish_a_repository_that_was_gated` in `lab/scenarios/tests/migration/unsupported.rs`.

**Cost.** One more read and one more write under the seal of a gated repository. What an earlier build switched has no such record: waive it, and its owner can publish it again after `verify`.
