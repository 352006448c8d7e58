# `migrate wait` outlasted its timeout

**How it showed.** With `--timeout 2s`, it did not end while its node was frozen.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The time was looked at only between two answers.

**Fix.** The whole wait ends five seconds after its timeout, whatever the node does.

**Test.** `wait_keeps_to_its_timeout_although_the_node_is_frozen`.

**Cost.** None.
