# The listing of an inner folder was empty after the switch

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** MinIO lists `run/step-1/` even while it has a key `run`, and so did a gateway. After the switch that listing was empty, and the keys went with MinIO.

**Cause.** Only reads by name left traces of hidden keys, and only they asked for such keys after the switch.

**Fix.** Before a listing is answered, the gateway asks whether its folder may be hidden, by the rule for reads. If so, it traces every key that MinIO lists for the prefix. Those of a frozen or switched repository are imported, and the listing is made again.

**Test.** `inner_folders_of_a_key_are_listed_with_one_repository` and `..._at_depth_three`.

**Costs.** Until the bucket is detached, a listing two folders deep reads a few more records, or before the switch asks MinIO once about each folder. The first listing of a hidden folder after the freeze waits for its import.

**Tried.** Not listing again while the repositories are only frozen gave an empty answer at depth three: the hidden prefix had no repository until its keys were traced.
