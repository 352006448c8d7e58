# After `start --no-switch`, `verify` passed although the switch would be blocked

**How it showed.** A guest had read a private repository. `verify` exited 0 for its copy, and the switch was then blocked with `unknown-rights`, when it was too late to back out.
The same went for `pushed-after-purge`, `default-branch`, and a ref that had gone backwards since the copy.

**Found by.** A tester of the operator's commands.

**Cause.** Only the worker that switches asked those questions.

**Fix.** `verify` asks them of a copy that waits, with the same code (`report/rehearsal.rs`). `went-backwards` and `pushed-after-purge` can still be waived only once a worker is blocked by them.

**Test.** The four tests in `migration/rehearsal.rs` whose names begin with `it_names`.

**Cost.** For each copy that waits, a trial of each of its owner's tokens, and a second list of its refs and description. One that is blocked by its history is compared four times. It was not measured.
