# Keys below another key were not imported

**How it showed.** After a PUT of `run`, all the older keys under `run/` were lost at the switch, and `verify` passed. Once gateways kept the keys that they met, a pair that had been written before the cut-in was still lost. `verify` printed `NOT CHECKED`, and released the server in its next line.

**Found by.** An attempt at a documented limit, and then a script with a real MinIO.

**Cause.** MinIO goes on serving those keys, but [no listing shows them](../bucket-takeover.md#keys-that-no-listing-shows). We took a warning for enough.

**Fix.** A gateway keeps each such key that it hides, writes or serves. After the switch, a read that finds nothing asks the old server if one of the key's folders is a key, and imports it.
For the rest, `verify` [releases no MinIO](../what-a-bucket-hides.md) until the operator has given it the names from MinIO's disk, or has waived `hidden-keys`.

**Test.** `minio_is_released_only_once_the_keys_that_its_disk_shows_are_imported`, which runs the guide's own command. Also `keys_that_a_forwarded_write_hides_are_kept`, `a_restore_forgets_no_hidden_key` and `a_hidden_key_that_is_named_after_the_switch_is_fetched`.

**Cost.** One more step for every operator of a MinIO. One more listing for each forwarded write. A write over a folder that takes more than 19 s to list gets a 503 until its repository is frozen.
Before the switch, a gateway's first read in a folder makes two more requests. From then until the bucket is detached, a read of an absent key makes one more metadata call for each of its folders, and one besides.
If one of those is a key, that read needs the old server until `verify` has released it.
