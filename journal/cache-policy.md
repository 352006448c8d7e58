# What the cache keeps

The cache admits a chunk only if it is more popular than the one that it would evict, and keeps read-ahead until its reader has come.
On three gateways with 85 MB each, the main job fetched 0.35 bytes for each one served, against 0.38.
