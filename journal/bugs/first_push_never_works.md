# `push` could not make an empty repository's first commit

**How it showed.** On a legacy hub that makes repositories with no commit, a push sent all its chunks and failed because `main` was not
found. It did so after the switch too.

**Found by.** The review of 89b5310.

**Cause.** Each attempt at a commit names its parent, so that a late one cannot undo a newer commit. There was no parent to name.

**Fix.** The client first makes an empty commit, which undoes nothing however late it arrives, and names that. We weighed sending the files
with no parent, but that would give up the rule for this one commit.

**Test.** `a_push_makes_the_first_commit_before_or_after_the_switch`, in `lab/scenarios/tests/migration/pushing.rs`.

**Cost.** Such a repository starts with an empty commit, as one that is made in Tessera does. A push that creates a repository makes two
more requests. A hub that refuses an empty commit still refuses this push, but before any chunk is sent.
