# A writer with no live repository was taken to only read

**Found by.** A reading of the known issues.

**How it showed.** After the start, a reading member could not make her first repository. Nor could an owner whose others were all archived make a new one.

**Cause.** Nothing on the hub could show that their tokens write.

**Fix.** A stand-in does, at the first refusal or in `verify`: see [the design](../the-hubs-answer-decides.md).

**Test.** `a_reading_member_makes_her_first_repository_after_the_start_and_without_the_hub` and `a_writer_whose_repositories_are_all_archived_makes_another`.

**Cost.** One empty private repository stays on the hub for each such owner.
