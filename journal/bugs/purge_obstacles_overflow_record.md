# Thousands of obstacles could be neither shown nor waived

**How it showed.** 4,500 purged files were pushed to the legacy hub again. Their repository never switched, and `migrate status` did not say
why.

**Found by.** The review of 89b5310.

**Cause.** Each file was an obstacle, and all went into the job's one record, which could not be stored. Refs that went backwards could do
the same.

**Fix.** More than 32 obstacles of one reason are shown as one, with their number, the first of them and a fingerprint of all
(`Obstacle::for_many`). So one waiver covers exactly that set. An obstacle's words, a job's problems and a waiver are bounded too.

**Test.** `thousands_of_obstacles_are_shown_and_waived_as_one`.

**Cost.** The operator sees only the first of so many. If one of them is mended after the waiver and before the switch, the rest must be
waived again.
