# Before the switch, `lfs-files` left out a file that was served

**How it showed.** A gateway died after it had stored an upload, and before the legacy hub had. The object could be downloaded, but was not listed, so
nobody would purge it.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The listing was the legacy hub's alone.

**Fix.** A page also has the objects in its range that have roots here, and that the hub says it does not have. They are looked for at the head of
every ref, so that one which is in use does not look abandoned.

**Test.** `a_gateway_that_dies_between_the_two_stores_has_acknowledged_nothing` now lists the files.

**Cost.** A page scans the roots in its range, and asks the hub about those that it does not list. This was not measured.
