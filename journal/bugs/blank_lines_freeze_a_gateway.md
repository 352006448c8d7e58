# Blank lines in a commit froze a gateway

**How it showed.** After four commits of 400 KB of line feeds, a node with two threads answered no download and no health check, long after the senders had gone. A read-only token was enough.

**Found by.** A stress test with malformed input.

**Cause.** The reader of a commit's lines kept each blank one, and trimmed them all again for the next. That is quadratic, and it never yielded. It charged almost no memory, so it never counted as heavy.

**Fix.** White space before a line is skipped in one pass, and a commit may have 4 MiB of it in all (`gateway/src/api/ndjson.rs`). The readers of git's commands and of S3's frames keep their place, and are linear.

**Test.** `blank_lines_are_skipped_up_to_a_limit`, in that file.

**Cost.** None.
