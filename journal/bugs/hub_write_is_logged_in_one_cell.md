# A write to a ref on the legacy hub was logged only in the quickest cell

**How it showed.** One cell answered an entry's PUT with a single 503, and never got the entry from that gateway. Until a worker had copied it, the loss of the other cell and a restore would have needed a waiver.

**Found by.** Reading the code.

**Cause.** `lasting_log::add` dropped its other requests once one cell had answered.

**Fix.** Each cell is written by a task of its own, which outlasts the reply.

**Test.** `a_write_to_the_legacy_hub_is_logged_in_the_slower_cell_too`.

**Cost.** Requests to a frozen cell stay open until they time out. No reply waits for them.
