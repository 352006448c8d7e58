# After a file was healed, `pull` called it corrupt

**How it showed.** A file that an old Xet client had uploaded was damaged, and healed by a client that cuts differently. `tessera pull` then failed
until the gateway was restarted.

**Found by.** The review of 89b5310.

**Cause.** Healing changed the hash over the file's chunks. Gateways remember that hash for as long as the repository has no purge.

**Fix.** A root that gets another hash rewrites the same record as a purge, in its own transaction.

**Test.** `healing_that_changes_a_files_hash_ends_what_was_cached_of_it`.

**Cost.** After such a healing, gateways read that repository's hashes again, and Xet clients that upload to it start with an empty cache. This was
not measured.
