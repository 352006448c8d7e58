# A stranger won an appeal to write

**Found by.** An attack on the fixes to legacy rights.

**How it showed.** On a hub with pull requests that checks a commit's parent before the right to push, any account could commit to a switched public repository, and delete it. It was in no release.

**Cause.** The 412 for an impossible commit was taken for a right.

**Fix.** A write beyond the token's role needs a private copy, and a stand-in in which that token may read and may not upload. Only then does leave to upload show anything.

**Test.** `only_a_members_grant_writes_after_the_switch_and_it_deletes_nothing`.

**Cost.** A writer who is no member, or whose repository is public, gets no appeal. She blocks the switch if she has committed before it, and is otherwise not named.
