# One refused key stopped listings and the switch

**How it showed.** MinIO refused a PUT of `runs//model.bin`, in a bucket of depth 2. From `migrate start` on, every listing that covered that prefix got a 400, and the bucket never switched.

**Found by.** A tester's script, on a real MinIO.

**Cause.** The gateway had made a repository for `runs//` before it forwarded the write. MinIO refuses to list a prefix that no key can have.

**Fix.** A folder is empty if MinIO refuses its name in a listing that names nothing else. That also mends a store which has such a repository already.

**Test.** `a_refused_key_stops_no_listing_and_no_switch`.

**Cost.** The empty repository stays. A client's own listing of such a folder is now empty before the switch, as it is afterwards, and no longer gets MinIO's 400.
