# A writer by a grant took the repository

**Found by.** An attack on the fixes to legacy rights.

**How it showed.** Whoever won an appeal to write could move the repository to her own name. It was in no release.

**Cause.** The hub was asked only about a commit.

**Fix.** No appeal covers a deletion, a move, a purge or a setting. And `org remove` now fails while the hub still lets that user in as a guest, where it had said that he was out.

**Test.** `only_a_members_grant_writes_after_the_switch_and_it_deletes_nothing`.
