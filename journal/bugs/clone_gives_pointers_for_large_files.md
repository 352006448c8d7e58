# A clone had pointers once the rules were full

**How it showed.** After about 3,000 large files by the API, a clone succeeded with pointers in place of all further ones.

**Found by.** A test of git against the API.

**Cause.** A rule that did not fit in 256 KiB was dropped in silence. And when the user's rules changed, only 10,000 files were judged again.

**Fix.** Rules are widened until they fit, and all files are judged. See [the design](../git-attributes.md).

**Test.** `rules_are_widened_when_there_is_no_room_for_more`, `a_file_keeps_a_rule_however_many_sort_before_it`.
