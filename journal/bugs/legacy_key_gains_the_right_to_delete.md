# The legacy key gained the right to delete

**How it showed.** The old server let an archive's key read and write, but not delete. After the switch the same key deleted objects for good, and no command had said so.

**Found by.** A script with a proxy that played such a policy before a real MinIO.

**Cause.** The key became its owner's key with every right. A hub's token is tried, and this was not.

**Fix.** Before a freeze, a worker deletes a random key, and opens and aborts an upload of it. It does so at the top of the bucket and in its first 32 folders, since policies go by prefix. A refusal blocks as `key-rights`, until the operator has limited the key and waived that.
`plan` does not try it, since it promises to write nothing. The trial waits until nothing else blocks, because a bucket with versions would keep a marker of the deletion.

**Test.** `a_key_that_may_not_delete_blocks_until_its_rights_are_stated`.

**Cost.** Up to 100 requests for each worker and order. A policy for a deeper folder or a single key is not found. No limit here says "write, but do not delete", so the operator chooses between a key that only reads and one that may delete.

**Since then.** It is tried in every top folder and in 256 inner ones, eight at a time. With over 4,096 at the top, the operator is asked. That is up to 13,000 requests for each worker and order. The test is `the_key_is_tried_in_every_top_folder_and_in_inner_ones`.
