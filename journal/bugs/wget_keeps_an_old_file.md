# wget hangs, and then takes an old file for the new one (open)

**How it showed.** A file was downloaded, and then overwritten with one of the same size or a smaller one. `wget -N -c --no-if-modified-since` had not ended after 80 seconds.
With `--read-timeout` or `--no-http-keep-alive` it said "already fully retrieved", and exited with 0 and the old file. That breaks P3, and the documents promise a 412.
It hangs in the same way if the file has not changed. After the same overwrite, `wget -c` and `wget -N -c` got their 412, and without `-c` it fetched the new file.

**Found by.** A tester of the clients.

**Cause.** With those options wget 1.21.3 begins with a HEAD, whose range starts at the end of the file that it has. That HEAD is [answered in place](wget_resume_mixes.md), and the bridge applies
the range, which gives a 416. Only a tool's GET is judged for a 412 (`api/resume.rs`), and wget sends none after a 416. First it waits for the body whose length that reply states, although a HEAD has none.

**What was tried.** Nothing yet. HTTP defines ranges only for GET, so the gateway could ignore the range of wget's HEAD. Whether wget then always sends a GET has not been tested.

**Test.** `known-issues/wrong/wget_keeps_an_old_file.py`, which is expected to fail.

**Cost.** None.
