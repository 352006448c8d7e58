# An executable `.gitattributes` got no rules

**How it showed.** A clone had pointers for every large file that the user's own rules missed.

**Found by.** A test of git against the API.

**Cause.** Only an entry of mode 644 was read, and any other was left as it was.

**Fix.** Every blob is read, and keeps its mode. See [the design](../git-attributes.md).

**Test.** `rules_are_added_to_a_file_as_people_really_save_it`.
