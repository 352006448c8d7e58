# A branch named `．` or `‥` was called missing until the switch

**How it showed.** Such a branch was listed, but every request that named it got a 404. After the switch it worked.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The [guard against paths that climb](dot_hash_file_never_switches.md) had learnt the dots that Unicode normalises. It keeps such a
name out of every URL, and said that there was no such revision.

**Fix.** The guard is as strict as it was. A read looks the name up in the list of refs, and asks the hub for that id. A write has to name the
branch in its URL, so a commit to it, its creation and its deletion get a 400 that says why, until the repository has switched.

**Test.** `a_branch_whose_name_fits_no_url_is_read_before_the_switch_and_written_after_it`.

**Cost.** One more request to the legacy hub for each question about such a name. It was not measured.
