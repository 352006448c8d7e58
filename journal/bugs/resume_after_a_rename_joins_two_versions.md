# A resume joined two versions across a rename

**Found by.** A test of features in a row, on `673b733c`.

**How it showed.** curl began at a tag's URL. The tag moved, the repository was renamed, and `curl -C -` exited with 0 on a mixed file.

**Cause.** What was handed out is recorded under the repository's name. The redirect led to a name with no records.

**Fix.** A tool's request is judged, and recorded, under the name in its own URL before it is redirected. That also holds if the old name is later used again.
We weighed carrying the records over, by a list of former names. A new repository under the old name would then have spoilt the resumes of the renamed one for good.

**Test.** `a_resume_under_an_old_name_gets_only_the_version_that_it_began`.

**What is left.** Whoever takes a partial file to the new URL by hand is protected only by the path's history, like one from any other source.
