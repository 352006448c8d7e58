# Using a repository's second name again ended its first

**How it showed.** `ada/draft` was renamed to `ada/model` on the hub, and switched. It was then renamed to `ada/model-v1`, and a new `ada/model` was made. `ada/draft` got a 404 from then on.

**Found by.** A test of renames and old names.

**Cause.** An alias leads to the hub's name for the repository. Only that name's tombstone led on from there, and the new repository replaced it. A rename away and back did the same.

**Fix.** If the name's record is not the repository that the alias means, the renames are followed from the migration's record of progress. That has the hub's `_id` and the incarnation that switched, and is kept for ever.
Other spellings of the name that was used again still end with it.

**Test.** `an_old_name_outlasts_the_reuse_of_the_name_that_it_led_to`.

**Cost.** A few more reads of metadata for such an old name.
