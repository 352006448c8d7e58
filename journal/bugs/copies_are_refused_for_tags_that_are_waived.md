# Copies were refused for tags that had been waived

**Found by.** A test of the fixes to buckets, with real clients and a real MinIO.

**How it showed.** With `tags` waived, `aws s3 cp` of a tagged object across the freeze, and a copy to a bucket of Tessera's own, got a 501 that asked for the waiver.

**Cause.** The waiver counted only where the source's tags are read, and only once its bucket had begun to switch.

**Fix.** A copy whose target cannot keep tags asks for its source's waiver. A write that the freeze overtakes asks for its own repository's.

**Test.** `waived_tags_refuse_no_completion`.

**What remains.** An upload that names tags is still refused where they cannot be kept, since it does not say whose copy it is. So `aws s3 cp` of a large tagged object to a bucket of Tessera's own needs `--copy-props metadata-directive` until the source begins to switch.
