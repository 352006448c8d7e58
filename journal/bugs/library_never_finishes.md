# The newest huggingface_hub could never finish on a poor link

**How it showed.** With Xet switched off, releases 1.23 and 2.9 got a 412 at every resume of a path that had once been overwritten. They
delete their partial file, so no number of runs got the file.

**Found by.** The review of 89b5310.

**Cause.** The cookie that proved a version was good for one GET only, and a resume is a second.

**Fix.** The cookie that says [what a process has been given](library_files_newer_under_older.md) lasts as long as the process, and lets it
resume the same content.

**Test.** `the_newest_releases_resume_on_a_path_that_was_overwritten_long_ago` in `lab/scenarios/tests/clients/overwrites.rs`.

**Cost.** None beyond that of the cookies.
