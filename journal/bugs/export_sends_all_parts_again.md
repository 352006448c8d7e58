# One refusal made an export send all of a file's parts again

**Found by.** A test of exports, with real processes.

**How it showed.** After a 503 for the joining of the parts, the whole file was sent again. A file whose parts outlasted their URLs never arrived.

**Cause.** Only the parts had retries of their own, and they went one at a time.

**Fix.** The joining is retried by itself, and the parts go side by side.

**Test.** `a_refusal_to_join_the_parts_does_not_make_an_export_send_them_again`.

**What remains.** A hub gives new URLs only with a new upload, so a file must still cross within their lifetime.
