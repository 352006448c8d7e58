# wget hangs, and then takes an old file for the new one

**How it showed.** A file was downloaded, and then overwritten with one of the same size or a smaller one. `wget -N -c --no-if-modified-since` had not ended after 80 seconds.
With `--read-timeout` or `--no-http-keep-alive` it said "already fully retrieved", and exited with 0 and the old file. That breaks P3, and the documents promise a 412.
It hangs in the same way if the file has not changed. After the same overwrite, `wget -c` and `wget -N -c` got their 412, and without `-c` it fetched the new file.

**Found by.** A tester of the clients.

**Cause.** With those options wget 1.21.3 begins with a HEAD, whose range starts at the end of the file that it has. That HEAD is [answered in place](wget_resume_mixes.md), and the bridge applies
the range, which gives a 416. Only a tool's GET is judged for a 412 (`api/resume.rs`), and wget sends none after a 416. First it waits for the body whose length that reply states, although a HEAD has none.

**Fix.** The range of wget's HEAD is ignored, as HTTP asks (`gateway/src/api/resolve.rs`). It then sends a GET, which is judged like any other.
A tester of that showed that it sends none with `-c --content-disposition -O FILE`. So a HEAD whose range has no end is judged too (`api/resume.rs`), and a refusal closes its connection.

**Test.** `wget_does_not_take_a_whole_older_version_for_the_newer_one`.

**Cost.** On a path that has been overwritten, those options get a 412 even if the file is current, and so does `wget --spider -c`.
