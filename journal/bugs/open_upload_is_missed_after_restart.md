# An upload that MinIO had forgotten blocked no switch

**How it showed.** After a restart of MinIO, an upload that had been opened directly was named by neither `plan` nor `verify`.

**Found by.** A test of a bucket's takeover on a real MinIO.

**Cause.** MinIO lists a bucket's uploads from memory.

**Fix.** No request can list it. We tried no prefix, part of the key, its folder, a delimiter and a marker. Only the whole key shows the upload, and on MinIO's disk it lies under the SHA-256 of its bucket and key.
A first fix only printed a warning. Now `verify` [releases no MinIO](../what-a-bucket-hides.md) until the operator has waived `hidden-open-uploads`. The switch does not wait for that: such an upload can be completed on MinIO for as long as it runs, and the next start fetches its key.

**Test.** `an_upload_that_minio_no_longer_lists_keeps_it_on_and_can_be_saved`.

**Cost.** One waiver for every operator of a MinIO.
