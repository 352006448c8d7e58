# A 503 showed users the S3 endpoint, bucket and key

**How it showed.** An upload to a failing cell was answered with the S3 library's own message, which holds the whole URL.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Users were sent each error's message as operators see it. Those of the metadata store and the legacy hub can quote
addresses and paths too. So could `/health/ready` on the clients' address, and the refusal of a node that was given the wrong
legacy hub.

**Fix.** Every error of the hub reaches a user through `Error::for_users`, which replaces the message of a failed engine, disk or
connection to the legacy hub by fixed words. The same goes for a damaged pack, whose message has its key, though [an upload that relies on one](upload_meets_damage_twice.md) is told its hash. The log keeps the whole message. The other two give their reasons only on the admin
address.

**Test.** `a_failing_cell_is_not_named_to_users` and `a_node_that_does_not_serve_tells_clients_no_address`.

**Cost.** An operator must look a request's id up in the log to learn the cause. Statuses are as they were.
