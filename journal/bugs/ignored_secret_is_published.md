# What `.gitignore` named was published

**How it showed.** `upload_folder` committed an ignored `.env` and a private key to a public repository.

**Found by.** The review of 89b5310.

**Cause.** The library sends the rules to preupload and obeys `shouldIgnore`. The gateway dropped them, and always
answered false.

**Fix.** Preupload matches the rules that it is sent, or else those at the top of the branch, with `gix-ignore`. Rules
that cannot be read, or take too long, refuse the request. A branch that the legacy hub denies is taken to have no rules
only if the repository has no commit. An ignored file still gets its true `uploadMode`, since release 0.16 sends it anyway.

**Test.** `the_rules_that_are_sent_apply_or_else_those_of_the_branch` and the others in its file, and the unit tests of `hub/src/ignored.rs`.

**Cost.** One more dependency. A branch with no rules costs no more requests. One with rules has them read at each
preupload that sends none, which before the switch is up to four more requests to the legacy hub. It was not measured.
