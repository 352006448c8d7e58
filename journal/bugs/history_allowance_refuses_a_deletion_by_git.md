# The allowance for history refused a deletion by git

**Found by.** A test of this round's fixes.

**How it showed.** At the allowance, a pushed `git rm` was refused, and so was a forced push that took a leak back.

**Cause.** Only the deletion of refs counted as a removal.

**Fix.** A push of up to 64 KiB passes until twice the allowance is used, as a rename does. Judging what a push does would mean reading it before it is admitted.

**Test.** The scenario of the allowance in `lab/scenarios/tests/store/quotas.rs` now deletes by git too.
