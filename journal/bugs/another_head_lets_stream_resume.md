# Another HEAD could still let a stream resume on a newer version

**How it showed.** By reading, and then in a test. A process streamed a path, and read 40 others. The path was overwritten, and the process sent
a HEAD for it. The stream could then resume, and so join two versions.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The [cookie that says what a process has been given](library_files_newer_under_older.md) is kept for 40 paths. Where it was missing,
the HEAD's cookie was taken to speak for a partial file of an earlier run.

**Fix.** A HEAD speaks for nothing once such cookies may have been dropped (`gateway/src/compat/resume.rs`). The path's record of downloads decides.

**Test.** `nor_does_it_once_other_paths_have_pushed_the_streams_cookie_out` in `lab/scenarios/tests/clients/overwrites.rs`.

**Cost.** With Xet off, a process that has fetched 40 paths by a branch's name cannot resume an earlier run's partial file of an overwritten
path. It gets a 412, which says to use a new process or to name a commit. `snapshot_download` names one.
