# `tessera push` committed a checkpoint in the middle of one long write

**How it showed.** A trainer gave its file its full length, and filled it with one `write`. A push overtook that write and committed mostly zeros, with exit code 0.

**Found by.** A tester of the clients and connectors.

**Cause.** Linux stamps a file when a write begins, so the stamp never changed. Open files were looked for only just before the commit, when the writer had gone.

**Fix.** They are also looked for before any file is read. A write that begins later changes the stamp.
The push still sends its files before it fails, as it does for any other writer, so the next run has less to send.

**Test.** `a_push_sees_a_writer_that_would_be_gone_by_the_commit`.

**Cost.** A push that begins just before a finished file is closed now fails with exit code 5, and must be run again.
