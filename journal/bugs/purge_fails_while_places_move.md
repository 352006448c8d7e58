# A purge got a 503 while disk servers restarted in turn

**How it showed.** Each disk server was restarted with TLS as soon as the last was ready. Purges took effect, and were told that no cell had logged them.

**Found by.** The recorder's `zones`, in three runs.

**Cause.** There were two. A node reads a place's address again when a call fails, but at most every two seconds. It read the old one while the server was down, and kept it. Three quick restarts so left it with two places of five.
And a purge waited only for a cell that was slow. One that failed at once, as a restarting server does, got no second try.

**Fix.** When too few places answer, a node reads all their addresses, and tries again if one has changed. That costs one more read, and only after a failure. A removal's entry is tried for 19 s, however its first try has failed.

**Test.** `the_logs_take_every_write_while_their_servers_get_new_addresses_in_turn` and `a_removal_outlasts_a_cell_that_refuses_its_entry_for_a_moment`.

**Cost.** While every cell refuses, a purge gets its 503 after 19 s. It has taken effect by then, as before.
